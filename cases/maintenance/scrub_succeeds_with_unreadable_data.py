"""`pool scrub` "verifies everything stored", so it must fail if a stripe has too few fragments to be read.

The pool has nine racks of four. One rack and one more server stop, and are marked down. The control stops only the rack.
Promises: OP15, P5. Kind: failures beyond the redundancy.
"""

import signal

from rack_support import RackPool
from support import IS_CONTROL, assert_equal, assert_true, run_case, wait_until

SERVER_COUNT, RACK_SIZE = 36, 4


def check_behaviour(pool):
    servers = RackPool(pool).create_pool([index // RACK_SIZE for index in range(SERVER_COUNT)])
    servers.write_chunks(SERVER_COUNT)
    pool.run_command("wait", "--all-up", "--timeout", 90)
    failed_servers = [0, 1, 2, 3] if IS_CONTROL else [0, 1, 2, 3, 18]
    servers.stop_servers(failed_servers, signal.SIGKILL)

    def is_failover_complete():
        status = pool.get_status()
        pending_count = status["unserved_group_count"] + status["unverified_holder_count"]
        return status["servers_down"] == len(failed_servers) and pending_count == 0

    pool.run_command("wait", "--timeout", 15, check=False)
    assert_true(wait_until(is_failover_complete, 60), "the failover did not complete")
    assert_equal(pool.get_status()["has_unreadable_stripes"], not IS_CONTROL, "has_unreadable_stripes")
    result = pool.run_command("pool", "scrub", check=False)
    detail = f"`pool scrub` has exit status {result.returncode}, and prints {(result.stdout + result.stderr).strip()!r}"
    assert_true((result.returncode == 0) == IS_CONTROL, detail)
    return detail


if __name__ == "__main__":
    run_case(check_behaviour, creates_cluster=False)
