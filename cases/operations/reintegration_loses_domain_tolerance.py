"""An exclusion, an extension and a reintegration must not together end a tolerance that `pool extend` alone would keep.

Three racks have two servers each. One server is replaced within its rack, and then reintegrated, which may be refused.
The control's new server is in a new rack. Promise: OP6. Kind: documented commands, no fault.
"""

from harness.racks import format_racked_pool
from support import IS_CONTROL, LocalPool, assert_true, describe_process, is_command_refusal, run_case, wait_until


def check_behaviour(pool: LocalPool) -> str:
    names, _ = format_racked_pool(pool, [0, 0, 1, 1, 2, 2, 3 if IS_CONTROL else 0], 6)
    pool.run_command("pool", "exclude", 0)
    pool.run_command("pool", "extend", names[6])
    pool.spawn_server("server-6.toml")
    pool.run_command("wait", "--all-up", "--timeout", 90)
    result = pool.run_command("pool", "reintegrate", 0, check=False)
    detail = f"the reintegration has {describe_process(result)}"
    assert_true(result.returncode == 0 or (is_command_refusal(result) and not IS_CONTROL), detail)
    pool.run_command("wait", "--all-up", "--timeout", 90)
    is_tolerant = wait_until(lambda: pool.get_status()["tolerated_domain_failure_count"] == 1, timeout_seconds=30)
    assert_true(is_tolerant, f"tolerated_domain_failure_count is 0; {detail}")
    return detail


if __name__ == "__main__":
    run_case(check_behaviour, creates_cluster=False)
