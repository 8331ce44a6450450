"""Writers that share a slow but working link must all complete, because their bytes keep arriving.

400 processes on one host each `put` 64 KiB through an uplink of 4 Mbit/s, which takes about 2 minutes. The control has 200 Mbit/s.
Promises: OB12, FM15, FM8. Kind: plain use over a congested link.
"""

from harness.namespaces import enter_network_namespace
from support import IS_CONTROL, run_case
from uplink_support import put_through_uplink

MEGABITS_PER_SECOND = 200 if IS_CONTROL else 4
PROCESS_COUNT = 400


def check_behaviour(pool):
    return put_through_uplink(pool, PROCESS_COUNT, MEGABITS_PER_SECOND)


if __name__ == "__main__":
    enter_network_namespace()
    run_case(check_behaviour, server_count=5)
