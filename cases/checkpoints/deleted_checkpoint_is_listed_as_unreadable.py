"""`pool list-unreadable` must stop naming a checkpoint once it is deleted, also while an xarray dataset still has it open.

Three of 18 servers fail after step 1, which loses it. A dataset of five steps is open while the operator follows the
command's advice, and deletes step 1. The control closes the dataset first.
Promises: OP21. Kind: failures beyond the redundancy.
"""

import xarray

from support import IS_CONTROL, MIB, assert_true, describe_process, run_case, wait_until, write_checkpoint

# No group has two of its index replicas on these.
FAILED_SERVERS = [0, 6, 12]


def check_behaviour(pool):
    run = pool.open_run()
    write_checkpoint(run, 1, 4 * MIB)
    for index in FAILED_SERVERS:
        pool.kill_server(index)
    assert_true(wait_until(lambda: pool.get_status()["servers_down"] == 3, 60), "the servers are not marked down")
    for step in range(2, 6):
        write_checkpoint(run, step, 4 * MIB)
    with xarray.open_dataset("epochstore://run", engine="epochstore") as dataset:
        listing = pool.run_command("pool", "list-unreadable", check=False).stdout
        assert_true("step 1" in listing, f"unexpected unreadable items: {listing}")
        if IS_CONTROL:
            dataset.close()
        pool.run_command("checkpoint", "delete", "run", "--step", 1)
        result = pool.run_command("pool", "list-unreadable", check=False)
    assert_true(
        result.returncode == 0, f"after the deletion, the command lists {result.stdout!r}: {describe_process(result)}"
    )
    return "the deleted checkpoint is not listed"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=18)
