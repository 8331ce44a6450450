"""A pool that survives the loss of a fault domain must still do so after `pool extend`, or the extension must be refused.

The pool has nine racks of one server. Two servers are added to the first rack, and that rack then loses power. The control adds
them to two racks.
Promises: OP6, OP2. Kind: plain use, and the failure of one fault domain.
"""

import signal

from harness.racks import start_racked_pool
from support import (
    IS_CONTROL,
    MIB,
    assert_equal,
    assert_success,
    is_command_refusal,
    run_case,
    verify_checkpoint,
    write_checkpoint,
)

RACK_COUNT = 9


def check_behaviour(pool):
    racks = [*range(RACK_COUNT), 0, 1 if IS_CONTROL else 0]
    specifications, processes = start_racked_pool(pool, racks, RACK_COUNT)
    write_checkpoint(pool.open_run(), 1, 32 * MIB)
    pool.run_command("wait", "--all-up", "--timeout", 60)
    assert_equal(pool.get_status()["tolerated_domain_failure_count"] >= 1, True, "domain tolerance of the new pool")
    result = pool.run_command("pool", "extend", *specifications[RACK_COUNT:], check=False)
    if is_command_refusal(result):
        return f"the extension is refused: {result.stderr}"
    pool.run_command("wait", "--all-up", "--timeout", 60)
    write_checkpoint(pool.open_run(), 2, 32 * MIB)
    pool.run_command("wait", "--all-up", "--timeout", 60)
    status = pool.get_status()
    for process, rack in zip(processes, racks):
        if rack == 0:
            process.send_signal(signal.SIGKILL)
    label = f"health={status['health']} and tolerated_domain_failure_count={status['tolerated_domain_failure_count']}"
    with assert_success(f"the extended pool has {label}; after the loss of rack0, a read"):
        for step in (1, 2):
            verify_checkpoint(pool.open_run(timeout=10), step)
    return f"the extended pool has {label}, and survives the loss of rack0"


if __name__ == "__main__":
    run_case(check_behaviour, creates_cluster=False)
