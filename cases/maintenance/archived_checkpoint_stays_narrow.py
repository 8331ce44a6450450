"""A checkpoint that was written while two servers of a small pool were down must be widened after their return.

docs/operations/aggregation.md: in a pool of up to 18 servers, space "returns without a deletion, as the narrower stripes are
rewritten after its return". Its only exception is a checkpoint that was archived before an extension.

Promise: OB17 (stripes are rewritten once a container wastes over 5%). Kind: two crashes.
CASE_CONTROL=1 stores the same bytes in a byte array, which is never archived.
"""

from replica_support import assert_full_width_after_return, kill_two_servers
from support import IS_CONTROL, MIB, make_values, run_case, verify_checkpoint, write_checkpoint

DATA_BYTES = 96 * MIB


def check_behaviour(pool):
    pool.run_command("container", "create", "run", "--history-window", 1)
    kill_two_servers(pool)
    run = pool.open_run()
    if IS_CONTROL:
        run.open_array("array", create=True).write(0, make_values(1, DATA_BYTES))
    else:
        write_checkpoint(run, 1, DATA_BYTES)
    description = assert_full_width_after_return(pool)
    if not IS_CONTROL:
        verify_checkpoint(run, 1)
    return description


if __name__ == "__main__":
    run_case(check_behaviour, server_count=5, cluster_arguments=("--groups", 5))
