"""A commit must fail if a restore has lost a worker's puts together with their flush records and closes (CK1, FM11).

This is shared_commit_precedes_loss_report without a `with` block, so each put flushes and closes its own stream.
The worker starts its shared commit after the restore.
"""

from shared_commit_precedes_loss_report import check_commit

from harness.namespaces import enter_network_namespace
from support import run_case


def check_behaviour(pool):
    return check_commit(pool, has_block=False)


if __name__ == "__main__":
    enter_network_namespace()
    run_case(check_behaviour, server_count=5)
