"""A client that waits for paused servers must rarely wake, must handle signals, and must continue afterwards (FM1, FM5).

Three of five servers are paused for 9 s, so no map can exclude them. The wakeups of the last 6 s are counted, in the
library's thread and in the calling one. A signal handler then resumes the servers.
Kind: paused servers. A job has hundreds of waiting ranks on one host. The control omits the pause.
"""

import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import epochstore
from support import IS_CONTROL, MIB, assert_true, make_values, run_case

PAUSED_INDEXES = [] if IS_CONTROL else [0, 1, 2]
SETTLING_SECONDS = 3
MEASURED_SECONDS = 6
WAKEUPS_PER_SECOND_MAX = 10


def count_wakeups():
    paths = [path for path in Path("/proc/self/task").iterdir() if path.name != str(threading.get_native_id())]
    counts = {}
    for path in paths:
        try:
            counts[path] = int((path / "status").read_text().partition("\nvoluntary_ctxt_switches:")[2].split()[0])
        except OSError:
            continue  # The thread has exited.
    return counts


def measure_wakeup_rate():
    try:
        time.sleep(SETTLING_SECONDS)
        start_counts, start_time = count_wakeups(), time.monotonic()
        time.sleep(MEASURED_SECONDS)
        count = sum(count - start_counts.get(path, 0) for path, count in count_wakeups().items())
        return count / (time.monotonic() - start_time)
    finally:
        signal.pthread_kill(threading.main_thread().ident, signal.SIGUSR1)


def check_behaviour(pool):
    def signal_servers(number):
        for index in PAUSED_INDEXES:
            pool.signal_server(index, number)

    array = pool.open_run().open_array("field", create=True)
    payloads = [make_values(seed, MIB).tobytes() for seed in range(2)]
    array.write(0, payloads[0])
    signal.signal(signal.SIGUSR1, lambda *_: signal_servers(signal.SIGCONT))
    signal_servers(signal.SIGSTOP)
    with ThreadPoolExecutor(1) as executor:
        measurement, start_time = executor.submit(measure_wakeup_rate), time.monotonic()
        array.write(0, payloads[1])
        duration = time.monotonic() - start_time
    assert_true(IS_CONTROL or duration > MEASURED_SECONDS, f"the write ended after {duration:.1f} s")
    assert_true(array.read(0, MIB).value == payloads[1], "the array lacks the second write")
    summary = f"the waiting client woke {measurement.result():.1f} times per second"
    assert_true(measurement.result() <= WAKEUPS_PER_SECOND_MAX, summary)
    return summary


if __name__ == "__main__":
    epochstore.set_thread_count(1)
    run_case(check_behaviour, server_count=5)
