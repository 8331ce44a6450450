"""Like `missed_voter_leaves_groups_unserved`, but two restored voters start after the other three have formed a quorum.

Promise: docs/operations/operations.md, "Accept a loss". Kind: an operator's mistake in a restore. CASE_CONTROL=1 restores all servers.
"""

import missed_voter_leaves_groups_unserved

from support import LocalPool, run_case


def check_behaviour(pool: LocalPool) -> str:
    return missed_voter_leaves_groups_unserved.check_behaviour(pool, late_voter_count=2, timeout_seconds=8)


if __name__ == "__main__":
    run_case(check_behaviour)
