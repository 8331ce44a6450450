"""A rank's close must fail if a restore has lost its acknowledged puts, and succeed if the pool was only restarted.

The rank registers its stream before a simultaneous copy of the running servers, and stores units after it. It closes after the
next start of the whole pool, which is first from the current disks and then from the copy. The control restores nothing.
Promises: CK1, FM11. Kind: an operator's procedure that the manual calls invalid, and that the pool accepts.
"""

import multiprocessing
import shutil

import epochstore
from harness.servers import ServerProcesses
from python_support import start_process
from support import IS_CONTROL, MIB, assert_true, capture_refusal, make_values, run_case, run_process, wait_until

VARIABLE_BYTES = 16 * MIB


def run_rank(attempt, connection):
    try:
        with attempt:
            field, soil = attempt["field"], attempt["soil"]
            connection.send("registered")
            connection.recv()
            soil[:], field[:] = 7, make_values(1, VARIABLE_BYTES)
            connection.recv()
        connection.send(None)
    except epochstore.Error as error:
        connection.send(repr(error))


def close_after_start(pool, servers, name, is_restored):
    """Return the error of the rank's close, or verify the checkpoint."""
    indexes, values = range(pool.server_count), make_values(1, VARIABLE_BYTES)
    run = pool.open_run(name)
    attempt = run.begin_checkpoint(1, writer_count=2)
    attempt.define("field", values.shape, "u8", compression="none")
    attempt.define("soil", 4, "u8", incremental=True)
    connection, rank_connection = multiprocessing.Pipe()
    start_process(run_rank, attempt, rank_connection, start_method="spawn")
    rank_connection.close()
    connection.recv()
    with servers.pause_servers(indexes):
        for index in indexes:
            run_process("cp", "-a", servers.list_directories(index)[0], f"{name}-{index}", check=True)
    connection.send("put")
    assert_true(wait_until(lambda: pool.get_live_bytes(name) >= VARIABLE_BYTES, 30), "the put was not stored")
    # A client works again once the pool's map version has passed its own.
    for is_replaced in (is_restored, False):
        servers.stop_servers()
        for index in indexes if is_replaced else ():
            shutil.rmtree(servers.list_directories(index)[0])
            shutil.move(f"{name}-{index}", servers.list_directories(index)[0])
        servers.start_servers(indexes)
        pool.run_command("wait", "--all-up", "--timeout", 60)
    connection.send("close")
    if error := connection.recv():
        assert_true(capture_refusal(attempt.commit, epochstore.ConditionFailedError), "the commit has succeeded")
        return error
    if not is_restored:
        attempt.commit()
        with run.open_checkpoint() as checkpoint:
            assert_true((checkpoint["field"][:] == values).all() and (checkpoint["soil"][:] == 7).all(), "wrong values")
    return None


def check_behaviour(pool):
    servers = ServerProcesses(pool).adopt_cluster()
    error = close_after_start(pool, servers, "restarted", is_restored=False)
    assert_true(error is None, f"the close after a restart failed: {error}")
    error = close_after_start(pool, servers, "restored", is_restored=not IS_CONTROL)
    assert_true(IS_CONTROL or "lack puts" in str(error), f"the close after a restore returned {error}")
    return "only the close after the restore fails"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=5)
