"""A rack that was marked down because its delay began suddenly must return as slow while it is still late, and stay.

A server is killed first, so stripes need the fragments of the rack, whose round trip jumps to 9 s. A read must succeed.
Promises: FM21, FM1, FM19. Kind: the reaction to a fault makes data on running servers unreadable.
"""

import signal

from delay_sweep_support import CHECKPOINT_BYTES, RACK_SIZE, SUDDEN_GROWTH, DelayedPool
from rack_support import wait_for_status
from support import assert_equal, assert_success, assert_true, run_case, verify_checkpoint, write_checkpoint

DELAY_SECONDS = 9


def check_behaviour(pool):
    with DelayedPool(pool, DELAY_SECONDS, growth=SUDDEN_GROWTH).run_pool() as delayed:
        run = pool.open_run()
        write_checkpoint(run, 1, CHECKPOINT_BYTES)
        late_rack, other_rack = delayed.choose_racks(2, voter_count=0)
        late_servers = set(range(late_rack * RACK_SIZE, (late_rack + 1) * RACK_SIZE))
        delayed.delays.start_delay(delayed.racks[late_rack])
        delayed.servers.stop_servers([other_rack * RACK_SIZE], signal.SIGKILL)
        wait_for_status(pool, lambda status: late_servers <= set(status["slow_servers"]))
        with assert_success("a read"):
            verify_checkpoint(run, 1)
        status = pool.get_status()
        assert_equal(status["down_servers"], [other_rack * RACK_SIZE], "the down servers")
        assert_true(
            not status["has_unreadable_stripes"], f"one server is dead, but the status has {status['problems']}"
        )
    return f"slow_servers={status['slow_servers']}"


if __name__ == "__main__":
    run_case(check_behaviour, creates_cluster=False)
