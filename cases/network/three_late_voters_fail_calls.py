"""Ranks must read and write while three racks of nine are 4 s late, also if each has a voter of the pool service.

In the control, one of those racks has a voter.
Promises: FM21, FM19. Kind: calls fail although all but one server run.
"""

import time

from delay_sweep_support import DelayedPool
from harness.delayed_links import DELAY_GROWTH
from support import IS_CONTROL, run_case

TIMEOUT_SECONDS = 900
DELAY_SECONDS = 4
RACK_COUNT = 3


def check_behaviour(pool):
    with DelayedPool(pool, DELAY_SECONDS).run_pool() as delayed:
        delayed.start_ranks()
        racks = delayed.choose_racks(RACK_COUNT, voter_count=1 if IS_CONTROL else RACK_COUNT)
        for rack in racks:
            delayed.delays.start_delay(delayed.racks[rack])
        time.sleep(DELAY_SECONDS / DELAY_GROWTH)
        return delayed.run_job(racks)


if __name__ == "__main__":
    run_case(check_behaviour, creates_cluster=False)
