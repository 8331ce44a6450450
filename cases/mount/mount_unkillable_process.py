"""While the pool is unavailable, processes that wait in statfs must end within 60 s of SIGKILL, which is two timeouts.

Control: they end once the servers resume.
Kind: requests cannot be interrupted, and their timeouts add up behind a mutex.
"""

import signal
import subprocess
import time

from file_job_support import mount_container
from support import assert_true, run_case, wait_until

PROCESS_COUNT = 6


def check_behaviour(pool):
    with mount_container(pool, "host") as directory:
        for index in range(pool.server_count):
            pool.signal_server(index, signal.SIGSTOP)
        try:
            processes = [subprocess.Popen(["stat", "-f", directory]) for _ in range(PROCESS_COUNT)]

            def count_running():
                return sum(process.poll() is None for process in processes)

            time.sleep(3)
            for process in processes:
                process.kill()
            wait_until(lambda: count_running() == 0, timeout_seconds=60)
            running_count = count_running()
        finally:
            for index in range(pool.server_count):
                pool.signal_server(index, signal.SIGCONT)
        assert_true(wait_until(lambda: count_running() == 0, timeout_seconds=45), "unexpected failure of the control")
        assert_true(running_count == 0, f"{running_count} of {PROCESS_COUNT} processes still exist 60 s after SIGKILL")
    return "killed processes end"


if __name__ == "__main__":
    run_case(check_behaviour)
