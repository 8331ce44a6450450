"""After a restore of a simultaneous copy of running servers, a commit must not succeed without a put that was not yet flushed.

The servers acknowledge the put of an incremental variable after the copy, and its flush follows the restore. Control: the
servers are stopped for the copy, as the manual requires.
Promises: CK1, FM11. Kind: an operator's procedure that the manual calls invalid, and that the pool accepts.
"""

import contextlib
import shutil

import epochstore
from harness.servers import ServerProcesses
from support import IS_CONTROL, MIB, assert_true, capture_refusal, make_values, run_case, run_process, wait_until


def check_behaviour(pool):
    servers, indexes = ServerProcesses(pool).adopt_cluster(), range(pool.server_count)

    def start_pool():
        servers.start_servers(indexes)
        pool.run_command("wait", "--all-up", "--timeout", 60)

    run = pool.open_run(timeout=5)
    attempt = run.begin_checkpoint(1)
    variable = attempt.define("field", MIB // 8, "u8", fill_value=0, incremental=True)
    values = make_values(1, MIB)
    attempt.flush()
    if IS_CONTROL:
        servers.stop_servers()
    with contextlib.nullcontext() if IS_CONTROL else servers.pause_servers(indexes):
        for index in indexes:
            run_process("cp", "-a", servers.list_directories(index)[0], f"backup-{index}", check=True)
    if IS_CONTROL:
        start_pool()
    variable[:] = values
    assert_true(wait_until(lambda: pool.get_live_bytes("run") >= MIB, 30), "the put was not stored")
    servers.stop_servers()
    for index in indexes:
        shutil.rmtree(servers.list_directories(index)[0])
        shutil.move(f"backup-{index}", servers.list_directories(index)[0])
    start_pool()
    # A client works again once the pool's map version has passed its own.
    servers.stop_servers()
    start_pool()
    if not capture_refusal(attempt.commit, epochstore.Error):
        assert_true((run.open_checkpoint()["field"][:] == values).all(), "the checkpoint has committed without the put")
    return "no checkpoint lacks the put"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=5)
