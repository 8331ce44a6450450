"""A pool of 0.4.0 must open with all acknowledged data and catalog changes, and no partial write.

It was extended from six servers to ten, and then killed under load.
"""

from support import run_case
from upgrade_support import verify_fixture


def check_behaviour(pool):
    return verify_fixture(pool, "extended")


if __name__ == "__main__":
    run_case(check_behaviour, creates_cluster=False)
