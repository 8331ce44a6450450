"""A pool of 0.4.0 must open with all acknowledged data and catalog changes, and no partial write.

One server was killed before a load, and the others during it.
"""

from support import run_case
from upgrade_support import verify_fixture


def check_behaviour(pool):
    return verify_fixture(pool, "degraded")


if __name__ == "__main__":
    run_case(check_behaviour, creates_cluster=False)
