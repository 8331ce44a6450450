"""A restored pool must not serve the backup's data under the name of a later snapshot or checkpoint.

The operator restores a backup and misses one server. The pool refuses to start and advises `pool recover --accept-loss`, which the
operator runs. It takes that server's catalog, and the backup's index replicas. The control restores all servers.
Promises: B2, B5, FM11; docs/operations/operations.md, "Lost checkpoints and snapshots are gone". Kind: an operator's mistake in a restore.
"""

import shutil
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import epochstore
from harness.servers import ServerProcesses
from operator_support import delete_step_snapshots
from support import IS_CONTROL, assert_true, run_case, run_process

KEY_COUNT = 200


def write_state(pool, step):
    values = pool.open_run().open_object(1)
    for index in range(KEY_COUNT):
        values.put(str(index), "akey", b"step %d" % step)
    pool.open_run().create_snapshot(f"step-{step}")
    with pool.open_run("checkpoints").begin_checkpoint(step) as checkpoint:
        for index in range(40):
            checkpoint.define(f"field-{index}", (4,), "i8", incremental=True)[:] = step


def check_behaviour(pool):
    servers, indexes = ServerProcesses(pool).adopt_cluster(), range(pool.server_count)
    write_state(pool, 1)
    missed_index = min(set(indexes) - set(servers.get_status()["service_voters"]))
    servers.stop_servers()
    for index in indexes:
        run_process("cp", "-a", servers.list_directories(index)[0], f"backup-{index}", check=True)
    servers.start_servers(indexes)
    pool.run_command("wait", "--all-up", "--timeout", 60)
    write_state(pool, 2)
    time.sleep(4)
    servers.stop_servers()
    for index in set(indexes) - (set() if IS_CONTROL else {missed_index}):
        shutil.rmtree(servers.list_directories(index)[0])
        run_process("cp", "-a", f"backup-{index}", servers.list_directories(index)[0], check=True)
    servers.start_servers(indexes)
    print(pool.run_command("wait", "--timeout", 8, check=False).stderr)
    pool.run_command("pool", "recover", "--pool", pool.directory / "server-key.toml", "--accept-loss")
    print(pool.run_command("wait", "--timeout", 8, check=False).stderr)
    values = pool.open_run(timeout=2).open_object(1)

    def read_value(index):
        try:
            stored = values.get(str(index), "akey", snapshot="step-2").value
            return stored and stored.value
        except epochstore.Error:
            return "error"

    def read_field(index):
        try:
            with pool.open_run("checkpoints", timeout=2).open_checkpoint(step=2) as checkpoint:
                return int(checkpoint[f"field-{index}"][0])
        except epochstore.Error:
            return "error"

    with ThreadPoolExecutor(40) as executor:
        value_counts = Counter(executor.map(read_value, range(KEY_COUNT)))
        field_counts = Counter(executor.map(read_field, range(40)))
    detail = f"snapshot step-2 gives {dict(value_counts)}, and the checkpoint of step 2 gives {dict(field_counts)}"
    assert_true(set(value_counts) <= {b"step 2", "error"} and set(field_counts) <= {2, "error"}, detail)
    delete_step_snapshots(pool, 2)
    pool.run_command("wait", "--timeout", 60)
    values = pool.open_run().open_object(1)
    intact = {values.get(str(index), "akey", snapshot="step-1").value.value for index in range(KEY_COUNT)}
    assert_true(intact == {b"step 1"}, f"snapshot step-1 gives {intact}")
    return detail


if __name__ == "__main__":
    run_case(check_behaviour, server_count=12)
