"""After `pool recover --accept-loss`, a snapshot or checkpoint whose writes were given up must be gone or unreadable.

The seven non-voters of twelve servers return with old disks, so some groups refuse to serve and advise `--accept-loss`. The operator follows that advice.
The pool service still has the snapshot and the checkpoint that were taken after those disks. The control leaves the disks current.
Promises: B2, B5, FM11; docs/operations/operations.md, "Lost checkpoints and snapshots are gone". Kind: beyond two failures, an operator's procedure.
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
    old_indexes = sorted(set(indexes) - set(servers.get_status()["service_voters"]))
    time.sleep(4)
    for index in old_indexes:
        run_process("cp", "-a", servers.list_directories(index)[0], f"old-{index}", check=True)
    write_state(pool, 2)
    time.sleep(4)
    servers.stop_servers()
    for index in [] if IS_CONTROL else old_indexes:
        shutil.rmtree(servers.list_directories(index)[0])
        shutil.move(f"old-{index}", servers.list_directories(index)[0])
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
    values = pool.open_run().open_object(1)
    intact = {values.get(str(index), "akey", snapshot="step-1").value.value for index in range(KEY_COUNT)}
    assert_true(intact == {b"step 1"}, f"snapshot step-1 gives {intact}")
    return detail


if __name__ == "__main__":
    run_case(check_behaviour, server_count=12)
