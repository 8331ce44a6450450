"""`pool reintegrate` returns to a server the fragments that substitutes took while it was slow or in maintenance.

All data is written during the window of one server of 27. The control has no window.
Promises: docs/operations/operations.md (a slow server). Kind: a documented procedure has no effect.
"""

from harness.namespaces import enter_network_namespace
from rack_support import RackPool
from substitute_support import verify_array, write_array
from support import IS_CONTROL, MIB, assert_true, run_case

SERVER_COUNT = 27
GROUP_COUNT = 27
SHAPE = (GROUP_COUNT, 8, MIB)
SERVER = 7


def check_behaviour(pool):
    servers = RackPool(pool).create_pool(range(SERVER_COUNT), "--groups", GROUP_COUNT)
    pool.run_command("wait", "--all-up", "--timeout", 90)
    array = pool.open_run().open_array("data", create=True)
    if not IS_CONTROL:
        pool.run_command("pool", "maintain", f"rack{SERVER}", "--for", "1h")
    write_array(array, *SHAPE)
    if not IS_CONTROL:
        pool.run_command("pool", "maintain", f"rack{SERVER}", "--end")
    pool.run_command("wait", "--all-up", "--timeout", 90)
    pool.run_command("pool", "reintegrate", SERVER)
    pool.run_command("wait", "--all-up", "--timeout", 90)
    verify_array(array, *SHAPE)
    stored_mib = servers.list_stored_mib()
    mean_mib = sum(stored_mib) / SERVER_COUNT
    summary = f"the reintegrated server has {stored_mib[SERVER]} MiB, and the mean is {mean_mib:.1f} MiB"
    assert_true(stored_mib[SERVER] >= mean_mib / 2, summary)
    return summary


if __name__ == "__main__":
    enter_network_namespace()
    run_case(check_behaviour, creates_cluster=False)
