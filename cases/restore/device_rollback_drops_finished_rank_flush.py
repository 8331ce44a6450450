"""Like `restored_pool_drops_finished_rank_flush`, for a rollback of block devices, which keeps the files' creation times.

Hard links to the run markers of 0.5.0 have the same effect. Promises: FM11, CK1. Kind: a restored pool.
"""

import restored_pool_drops_finished_rank_flush

from support import run_case


def check_behaviour(pool):
    return restored_pool_drops_finished_rank_flush.check_behaviour(pool, keeps_run_markers=True)


if __name__ == "__main__":
    run_case(check_behaviour, server_count=5)
