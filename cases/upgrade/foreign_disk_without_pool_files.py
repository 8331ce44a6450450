"""Like `new_replica_on_foreign_disk`, but the two servers that exchange disks have also lost the pool service's files.

Promise: OP11. Kind: an operator's mistake, and lost files on two servers.
"""

import new_replica_on_foreign_disk

from support import run_case


def check_behaviour(pool):
    return new_replica_on_foreign_disk.check_behaviour(pool, moved_indexes=[2, 3], removes_pool_files=True)


if __name__ == "__main__":
    run_case(check_behaviour, server_count=6, creates_cluster=False)
