"""A loss that `pool list-unreadable` has reported must not disappear while a leader compares a restarted server with its index.

Three of 18 servers return with empty disks. One of them then restarts repeatedly while the command runs in a loop.
Promises: P5, OP21. Kind: failures beyond the redundancy.
"""

import shutil
import threading
from concurrent.futures import ThreadPoolExecutor

from comparison_support import prolong_comparisons
from support import MIB, assert_equal, assert_true, run_case, wait_until, write_checkpoint

FAILED_SERVERS = [0, 6, 12]
RESTART_COUNT = 5
THREAD_COUNT = 8


def check_behaviour(pool):
    write_checkpoint(pool.open_run(), 1, 4 * MIB)
    prolong_comparisons()
    for index in FAILED_SERVERS:
        pool.kill_server(index)
    for index in FAILED_SERVERS:
        shutil.rmtree(pool.list_data_directories()[index])
    pool.start_servers()
    list_unreadable = lambda: pool.run_command("pool", "list-unreadable", "run", check=False)
    assert_true(wait_until(lambda: "step 1" in list_unreadable().stdout, 60), "the lost checkpoint is not listed")
    stop_event, exit_statuses = threading.Event(), []

    def repeat_command():
        while not stop_event.is_set():
            exit_statuses.append(list_unreadable().returncode)

    with ThreadPoolExecutor(THREAD_COUNT) as executor:
        futures = [executor.submit(repeat_command) for _ in range(THREAD_COUNT)]
        try:
            for _ in range(RESTART_COUNT):
                pool.kill_server(FAILED_SERVERS[1])
                pool.start_servers()
        finally:
            stop_event.set()
        for future in futures:
            future.result()
    assert_equal(exit_statuses.count(0), 0, f"the count of successes among {len(exit_statuses)} commands")
    assert_true("step 1" in list_unreadable().stdout, "the lost checkpoint is not listed after the restarts")
    return f"all {len(exit_statuses)} commands failed"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=18, cluster_arguments=("--groups", 1))
