"""A pool of 0.4.0 must open with all acknowledged data and catalog changes, and no partial write.

One server was paused during cross-group commits, and all were killed before its failover.
"""

from support import run_case
from upgrade_support import verify_fixture


def check_behaviour(pool):
    return verify_fixture(pool, "pending")


if __name__ == "__main__":
    run_case(check_behaviour, creates_cluster=False)
