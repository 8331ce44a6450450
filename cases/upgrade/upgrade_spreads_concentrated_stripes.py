"""A pool in which 0.6.0 left three fragments of a stripe in one rack must survive the loss of a rack after the upgrade.

Nine racks of three servers had a maintenance window, and then an outage of a rack. No command but `wait` follows the upgrade.
Promises: OP2, UP1.
"""

from rack_upgrade_support import verify_fixture
from support import run_case


def check_behaviour(pool):
    return verify_fixture(pool, "concentrated-stripes")


if __name__ == "__main__":
    run_case(check_behaviour, creates_cluster=False)
