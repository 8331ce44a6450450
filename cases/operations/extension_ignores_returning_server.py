"""An accepted `pool extend` must keep the pool's tolerance of a lost rack, also if a server is down during the command.

The racks have 2, 2 and 1 servers. One of rack0 is stopped, as for a reboot, while the operator adds a third server to rack0, and then
starts again. The extension may be refused. The control stops no server. Promise: docs/operations/operations.md ("a pool that survives the loss
of a domain keeps doing so"). Kind: one restarted server.
"""

from harness.racks import start_racked_pool
from support import (
    IS_CONTROL,
    MIB,
    assert_true,
    is_command_refusal,
    run_case,
    wait_until,
    write_checkpoint,
)

RACKS = (0, 0, 1, 1, 2, 0)


def check_behaviour(pool):
    specifications, processes = start_racked_pool(pool, RACKS, len(RACKS) - 1)
    write_checkpoint(pool.open_run(), 1, 4 * MIB)
    pool.run_command("wait", "--all-up", "--timeout", 90)
    if not IS_CONTROL:
        processes[1].terminate()
        processes[1].wait()
        pool.run_command("wait", "--timeout", 90)
    result = pool.run_command("pool", "extend", specifications[-1], check=False)
    if is_command_refusal(result):
        return "the extension is refused"
    if not IS_CONTROL:
        pool.spawn_server("server-1.toml")
    pool.run_command("wait", "--all-up", "--timeout", 90)
    is_tolerant = wait_until(lambda: pool.get_status()["tolerated_domain_failure_count"] == 1, timeout_seconds=30)
    assert_true(is_tolerant, f"tolerated_domain_failure_count is 0 after an extension with stderr {result.stderr!r}")
    return "the pool survives the loss of a rack"


if __name__ == "__main__":
    run_case(check_behaviour, creates_cluster=False)
