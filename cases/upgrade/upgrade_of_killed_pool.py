"""A pool of 0.4.0 must open with all acknowledged data and catalog changes, and no partial write.

All servers were killed under load, so their logs have entries. Two are down at the first start.
"""

from support import run_case
from upgrade_support import verify_fixture


def check_behaviour(pool):
    return verify_fixture(pool, "killed")


if __name__ == "__main__":
    run_case(check_behaviour, creates_cluster=False)
