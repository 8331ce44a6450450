"""A client that waits for paused servers must rarely wake, and must continue once they resume (FM1, FM5).

Three of five servers are paused for 9 s, so no map can exclude them. The wakeups of the last 6 s are counted.
Kind: paused servers. A job has hundreds of waiting ranks on one host. The control omits the pause.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from support import IS_CONTROL, MIB, assert_equal, assert_true, make_values, run_case

PAUSED_INDEXES = [] if IS_CONTROL else [0, 1, 2]
SETTLING_SECONDS = 3
MEASURED_SECONDS = 6
WAKEUPS_PER_SECOND_MAX = 6


def count_library_wakeups():
    statuses = [path.read_text() for path in Path("/proc/self/task").glob("*/status")]
    statuses = [dict(line.split(":\t", 1) for line in status.splitlines() if ":\t" in line) for status in statuses]
    counts = [int(status["voluntary_ctxt_switches"]) for status in statuses if status["Name"].startswith("epochstore")]
    assert_true(counts, "the library has no thread")
    return sum(counts)


def check_behaviour(pool):
    array = pool.open_run().open_array("field", create=True)
    payloads = [make_values(seed, MIB).tobytes() for seed in range(2)]
    array.write(0, payloads[0])
    with ThreadPoolExecutor(1) as executor:
        try:
            for index in PAUSED_INDEXES:
                pool.signal_server(index, signal.SIGSTOP)
            write = executor.submit(array.write, 0, payloads[1])
            time.sleep(SETTLING_SECONDS)
            start_count, start_time = count_library_wakeups(), time.monotonic()
            time.sleep(MEASURED_SECONDS)
            rate = (count_library_wakeups() - start_count) / (time.monotonic() - start_time)
            assert_equal(write.done(), IS_CONTROL, "whether the write has ended")
        finally:
            for index in PAUSED_INDEXES:
                pool.signal_server(index, signal.SIGCONT)
        write.result()
    assert_true(array.read(0, MIB).value == payloads[1], "the array lacks the second write")
    summary = f"the waiting client woke {rate:.1f} times per second"
    assert_true(rate <= WAKEUPS_PER_SECOND_MAX, summary)
    return summary


if __name__ == "__main__":
    run_case(check_behaviour, server_count=5)
