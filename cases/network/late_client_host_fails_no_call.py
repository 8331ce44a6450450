"""Ranks must connect, read and write while all packets of their host are late, and a killed server changes the map.

CASE_DELAY_SECONDS sets the round trip, which starts suddenly. The sweep has 0.5 to 10 s.
Promises: FM1, FM8, OB12. Kind: one ordinary fault fails a job on an overloaded host.
"""

from delay_sweep_support import SUDDEN_GROWTH, DelayedPool, get_setting
from support import run_case

TIMEOUT_SECONDS = 1500


def check_behaviour(pool):
    with DelayedPool(pool, get_setting("CASE_DELAY_SECONDS", 0.5), growth=SUDDEN_GROWTH).run_pool() as delayed:
        delayed.start_ranks()
        delayed.delays.start_delay(delayed.client_host)
        return delayed.run_job()


if __name__ == "__main__":
    run_case(check_behaviour, creates_cluster=False)
