"""`pool recover --accept-loss` must keep the intact index replicas of a failover that a working quorum of voters lacks.

One server fails, the groups fail over, and all values are overwritten. The pool restarts with `pool/` directories from
before the failovers, and with the failed server, which has the only replica of the recorded configurations.
In the control run, the servers keep their directories.
Promises: OP14, B1. Kind: beyond two failures.
"""

from harness.namespaces import enter_network_namespace
from old_voter_support import restart_before_failovers, verify_new_values
from recovery_support import run_recovery
from support import assert_true, run_case


def check_behaviour(pool):
    restart_before_failovers(pool, failed_count=1)
    result = run_recovery(pool, "--accept-loss")
    assert_true(result.returncode == 0, f"the recovery failed: {result.stderr}")
    pool.run_command("wait", "--timeout", 60)
    verify_new_values(pool)
    return "all values are current"


if __name__ == "__main__":
    enter_network_namespace()
    run_case(check_behaviour, creates_cluster=False)
