"""A pool of 0.5.0 must open with all acknowledged data, catalog changes and credentials, and its jobs must continue.

All servers were killed under load, so their logs have entries. Two are down at the first start.
Promise: UP1.
"""

from support import run_case
from upgrade_support import verify_fixture


def check_behaviour(pool):
    return verify_fixture(pool, "killed", format_version=5)


if __name__ == "__main__":
    run_case(check_behaviour, creates_cluster=False)
