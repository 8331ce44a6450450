"""Like `three_late_voters_fail_no_call`, with a round trip of 4 s, which exceeds the lease of the pool service's leader.

Promises: FM1, FM3. Kind: late servers fail a job.
"""

import three_late_voters_fail_no_call

from support import run_case


def check_behaviour(pool):
    return three_late_voters_fail_no_call.check_behaviour(pool, delay_seconds=4, timeout_seconds=30)


if __name__ == "__main__":
    run_case(check_behaviour, creates_cluster=False)
