"""A group must not continue from superseded logs while the replicas of a later failover are intact.

Two servers fail, the groups fail over, and all values are overwritten. The pool restarts with `pool/` directories from
before the failovers, and with both failed servers. A group that has a replica on both adopts those without any command.
In the control run, the servers keep their directories.
Promise: B1. Kind: beyond two failures.
"""

from harness.namespaces import enter_network_namespace
from old_voter_support import restart_before_failovers, verify_new_values
from recovery_support import run_recovery
from support import assert_true, run_case


def check_behaviour(pool):
    restart_before_failovers(pool, failed_count=2)
    # The groups with a replica on only one of the two servers wait for this command.
    result = run_recovery(pool, "--accept-loss")
    assert_true(result.returncode == 0, f"the recovery failed: {result.stderr}")
    pool.run_command("wait", "--timeout", 60)
    verify_new_values(pool)
    return "all values are current"


if __name__ == "__main__":
    enter_network_namespace()
    run_case(check_behaviour, creates_cluster=False)
