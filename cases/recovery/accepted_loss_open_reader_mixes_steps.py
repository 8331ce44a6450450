"""A reader that stays open across `pool recover --accept-loss` must not return an older step's values.

The seven non-voters of twelve servers return with old disks. The operator accepts the loss and deletes the checkpoint of step 2.
Promises: B2, B5, FM11. Kind: beyond two failures, an operator's procedure. CASE_CONTROL=1 leaves the disks current.
"""

import shutil
import time
from collections import Counter

import epochstore
from harness.servers import ServerProcesses
from support import IS_CONTROL, assert_true, run_case, run_process

VARIABLE_COUNT = 200


def write_state(pool, step):
    with pool.open_run("checkpoints").begin_checkpoint(step) as checkpoint:
        for index in range(VARIABLE_COUNT):
            checkpoint.define(f"field-{index}", (4,), "i8", incremental=True)[:] = step


def check_behaviour(pool):
    servers, indexes = ServerProcesses(pool).adopt_cluster(), range(pool.server_count)
    write_state(pool, 1)
    old_indexes = sorted(set(indexes) - set(servers.get_status()["service_voters"]))
    time.sleep(4)
    for index in old_indexes:
        run_process("cp", "-a", servers.list_directories(index)[0], f"old-{index}", check=True)
    write_state(pool, 2)
    reader = pool.open_run("checkpoints", timeout=3).open_checkpoint(step=2)
    time.sleep(4)
    servers.stop_servers()
    for index in [] if IS_CONTROL else old_indexes:
        shutil.rmtree(servers.list_directories(index)[0])
        shutil.move(f"old-{index}", servers.list_directories(index)[0])
    servers.start_servers(indexes)
    print(pool.run_command("wait", "--timeout", 8, check=False).stderr)
    pool.run_command("pool", "recover", "--pool", pool.directory / "server-key.toml", "--accept-loss")
    print(pool.run_command("wait", "--timeout", 8, check=False).stderr)
    for name in pool.run_command("snapshot", "list", "checkpoints").stdout.split():
        if name.startswith("checkpoint-step2-"):
            pool.run_command("snapshot", "delete", "checkpoints", name, "--yes")
    pool.run_command("wait", "--timeout", 8, check=False)

    def read_field(index):
        try:
            return int(reader[f"field-{index}"][0])
        except epochstore.Error:
            return "error"

    field_counts = Counter(map(read_field, range(VARIABLE_COUNT)))
    detail = f"the open reader of step 2 gives {dict(field_counts)}"
    assert_true(set(field_counts) <= {2, "error"}, detail)
    return detail


if __name__ == "__main__":
    run_case(check_behaviour, server_count=12)
