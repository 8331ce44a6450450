"""Ranks must connect, read and write while several racks of nine are late, and a killed server changes the map.

CASE_RACK_COUNT and CASE_DELAY_SECONDS set the late racks and their round trip, and CASE_VOTER_COUNT those with a voter. The sweep
has one to four racks. With CASE_IS_SUDDEN=1 the delay starts at once, which may count as silence at first.
Promises: FM21, FM1, FM19. Kind: data on running servers is unreadable.
"""

import time

from delay_sweep_support import SUDDEN_GROWTH, DelayedPool, get_setting
from harness.delayed_links import DELAY_GROWTH
from support import run_case

TIMEOUT_SECONDS = 900


def check_behaviour(pool):
    delay_seconds, is_sudden = get_setting("CASE_DELAY_SECONDS", 2.0), bool(get_setting("CASE_IS_SUDDEN", 0))
    growth = SUDDEN_GROWTH if is_sudden else DELAY_GROWTH
    with DelayedPool(pool, delay_seconds, growth=growth).run_pool() as delayed:
        delayed.start_ranks()
        racks = delayed.choose_racks(get_setting("CASE_RACK_COUNT", 2), get_setting("CASE_VOTER_COUNT", 1))
        for rack in racks:
            delayed.delays.start_delay(delayed.racks[rack])
        time.sleep(delay_seconds / growth)
        return delayed.run_job(racks, may_be_down=is_sudden)


if __name__ == "__main__":
    run_case(check_behaviour, creates_cluster=False)
