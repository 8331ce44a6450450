"""An open checkpoint must not wait for stopped servers whose fragments have been rebuilt since its first get.

Three of 21 servers are stopped, and each is excluded and rebuilt before the next. Most cached locations then name three down
holders. In the control run, the checkpoint is opened again before the second get.
Promises: FM1, FM5. Kind: ordinary faults stall a reader of an idle pool.
"""

import signal

import numpy

from storage_support import measure_duration
from support import IS_CONTROL, MIB, assert_true, make_values, run_case, write_checkpoint

SERVER_COUNT = 21
BYTE_COUNT = 24 * MIB
PENDING_SECONDS_MAX = 4


def check_behaviour(pool):
    run, durations = pool.open_run(), []
    write_checkpoint(run, 1, BYTE_COUNT)
    checkpoint = run.open_checkpoint(step=1)
    checkpoint["field"][:]
    stopped_indexes = sorted(set(range(SERVER_COUNT)) - set(pool.get_status()["service_voters"]))[:3]
    try:
        for index in stopped_indexes:
            pool.signal_server(index, signal.SIGSTOP)
            pool.run_command("pool", "exclude", index, "--yes")
            pool.run_command("wait", "--timeout", 90)
        if IS_CONTROL:
            checkpoint = run.open_checkpoint(step=1)
        with measure_duration(durations):
            values = checkpoint["field"][:]
    finally:
        pool.kill_running_servers(stopped_indexes)
    assert_true(numpy.array_equal(values, make_values(1, BYTE_COUNT)), "the second get has wrong values")
    summary = f"the second get took {durations[0]:.1f} s"
    assert_true(durations[0] < PENDING_SECONDS_MAX, summary)
    return summary


if __name__ == "__main__":
    run_case(check_behaviour, server_count=SERVER_COUNT)
