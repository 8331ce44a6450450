"""A dead server of a pool of five can be replaced by a new host in the same rack, as docs/operations/operations.md describes.

The racks have 2, 2 and 1 servers. One of rack0 dies, and the operator runs `pool extend` for its replacement in rack0, and `pool exclude`
for the dead one, in either order. The control replaces the only server of rack2.
Promises: OP5, and "Replace or remove a server". Kind: one failed server.
"""

from harness.racks import start_racked_pool
from support import (
    IS_CONTROL,
    MIB,
    assert_true,
    run_case,
    verify_checkpoint,
    wait_until,
    write_checkpoint,
)

RACKS = (0, 0, 1, 1, 2)


def check_behaviour(pool):
    dead_index = 4 if IS_CONTROL else 1
    specifications, processes = start_racked_pool(pool, (*RACKS, RACKS[dead_index]), len(RACKS))
    write_checkpoint(pool.open_run(), 1, 4 * MIB)
    pool.run_command("wait", "--all-up", "--timeout", 90)
    processes[dead_index].kill()
    processes[dead_index].wait()
    pool.run_command("wait", "--timeout", 90)

    commands = [("extend", specifications[-1]), ("exclude", specifications[dead_index].partition("@")[0])]
    results = [pool.run_command("pool", *command, check=False) for command in commands * 2]
    errors = [result.stderr.strip() for result in results[2:] if result.returncode != 0]
    assert_true(not errors, f"the replacement is refused in both orders: {errors}")
    pool.run_command("wait", "--all-up", "--timeout", 90)
    verify_checkpoint(pool.open_run(), 1)
    is_tolerant = wait_until(lambda: pool.get_status()["tolerated_domain_failure_count"] == 1, timeout_seconds=60)
    assert_true(is_tolerant, "tolerated_domain_failure_count is not 1 after the replacement")
    return "the server is replaced, and the pool survives the loss of a rack"


if __name__ == "__main__":
    run_case(check_behaviour, creates_cluster=False)
