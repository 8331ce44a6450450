"""A pool in which 0.6.0 left three members of a group in one rack must survive the loss of that rack after the upgrade.

One of nine racks was extended, and a server of another was drained and reintegrated. No command but `wait` follows the upgrade.
Promises: OP6, OP7, UP1.
"""

from rack_upgrade_support import verify_fixture
from support import run_case


def check_behaviour(pool):
    return verify_fixture(pool, "raised-limit")


if __name__ == "__main__":
    run_case(check_behaviour, creates_cluster=False)
