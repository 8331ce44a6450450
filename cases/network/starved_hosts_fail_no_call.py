"""Ranks must connect, read and write while they and one rack run for a tenth of the time, and a killed server changes the map.

CASE_PERIOD_SECONDS sets the period of the pauses, and CASE_VOTER_COUNT=1 selects the rack of the pool service's leader.
Promises: FM1, FM8, FM19. Kind: one ordinary fault fails a job on an overloaded host.
"""

import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from delay_sweep_support import RACK_SIZE, DelayedPool, get_setting
from support import run_case

RUNNING_FRACTION = 0.1
JOB_SECONDS = 20


def repeat_pauses(processes, stop_event):
    period_seconds = get_setting("CASE_PERIOD_SECONDS", 0.1)
    while not stop_event.is_set():
        for signal_number, fraction in ((signal.SIGSTOP, 1 - RUNNING_FRACTION), (signal.SIGCONT, RUNNING_FRACTION)):
            for process in processes:
                process.send_signal(signal_number)
            time.sleep(period_seconds * fraction)


def check_behaviour(pool):
    with DelayedPool(pool, 0).run_pool() as delayed, ThreadPoolExecutor(1) as executor:
        delayed.start_ranks(JOB_SECONDS)
        racks, stop_event = delayed.choose_racks(1, get_setting("CASE_VOTER_COUNT", 0)), threading.Event()
        servers = [process for index, process in delayed.servers.processes.items() if index // RACK_SIZE in racks]
        pauses = executor.submit(repeat_pauses, [*servers, *delayed.ranks], stop_event)
        try:
            return delayed.run_job(racks)
        finally:
            stop_event.set()
            pauses.result()


if __name__ == "__main__":
    run_case(check_behaviour, creates_cluster=False)
