"""The power loss cases must detect servers that skip the `fsync` of directories.

The preloaded library makes that call return at once. Segments that the load has created are then lost.
"""

import epochstore
from harness.namespaces import enter_mount_namespace
from load_support import verify_loads
from power_support import PowerLossPool
from support import IS_CONTROL, MIB, CaseFailure, assert_true, describe_error, run_case, write_checkpoint


def check_behaviour(pool):
    servers = PowerLossPool(pool, seed=3)
    servers.environment["MOCK_SKIPS_DIRECTORY_FSYNC"] = "1"
    servers.start_servers()
    # This fills the segments that existed at the start.
    write_checkpoint(pool.open_run(), 1, 160 * MIB)
    servers.cut_power_under_load()
    try:
        servers.start_servers("--timeout", 20)
        verify_loads(servers.counts_by_name)
    except (CaseFailure, epochstore.Error) as error:
        assert_true(servers.recorder.reverted_entry_count > 0, f"failure without a lost entry: {describe_error(error)}")
        return f"{servers.describe_rounds()}: {describe_error(error)}"
    assert_true(IS_CONTROL, f"the missing fsync was not detected: {servers.describe_rounds()}")
    return servers.describe_rounds()


if __name__ == "__main__":
    enter_mount_namespace()
    run_case(check_behaviour, creates_cluster=False)
