"""Like `substitute_adopts_foreign_disk`, but all fragments of server 17 were rebuilt on server 18.

The exchanged disks then have the same fragments.
It needs EPOCHSTORE_FORMAT_3_BINARY. Promise: OP11. Kind: one failed server, and an operator's mistake.
"""

import substitute_adopts_foreign_disk

from support import run_case


def check_behaviour(pool):
    return substitute_adopts_foreign_disk.check_behaviour(pool)


if __name__ == "__main__":
    run_case(check_behaviour, server_count=19, creates_cluster=False)
