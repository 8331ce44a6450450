"""A server whose TCP port is cut off must fail no call while three other racks are 2 s late, and marked slow.

It still answers pings, so only a service check finds it. The control has no late rack.
Promises: FM1, FM21. Kind: one failure beside late servers, which are no failures.
"""

import time

from delay_sweep_support import CHECKPOINT_BYTES, RACK_COUNT, RACK_SIZE, DelayedPool
from harness.packet_filters import replace_table
from support import IS_CONTROL, assert_success, run_case, verify_checkpoint, write_checkpoint

DELAY_SECONDS = 2
# The late racks are marked slow within this time.
SETTLING_SECONDS = 20
STEP_COUNT = 10


def check_behaviour(pool):
    with DelayedPool(pool, DELAY_SECONDS).run_pool() as delayed:
        run = pool.open_run()
        write_checkpoint(run, 1, CHECKPOINT_BYTES)
        late_racks = delayed.choose_racks(3, 1)
        for rack in [] if IS_CONTROL else late_racks:
            delayed.delays.start_delay(delayed.racks[rack])
        time.sleep(SETTLING_SECONDS)
        with assert_success("a checkpoint beside the late racks"):
            write_checkpoint(run, 2, CHECKPOINT_BYTES)

        rack = max(set(range(RACK_COUNT)) - {*late_racks, pool.get_status()["service_leader"] // RACK_SIZE})
        port = delayed.servers.get_port(rack * RACK_SIZE)
        replace_table("ports", prerouting=[f"ip daddr {delayed.racks[rack].address} tcp dport {port} drop"])
        start_time = time.monotonic()
        with assert_success("a checkpoint beside the cut port"):
            for step in range(3, 3 + STEP_COUNT):
                write_checkpoint(run, step, CHECKPOINT_BYTES)
                verify_checkpoint(run, step)
        return f"{STEP_COUNT} steps took {time.monotonic() - start_time:.0f} s"


if __name__ == "__main__":
    run_case(check_behaviour, creates_cluster=False)
