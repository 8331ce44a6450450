"""After a restart of the pool, a group must serve again however large its index is, and no server may be marked down.

The pool has one group with 800,000 extents. After the restart all servers share one core with busy processes, so decoding
the index takes as long as that of over 1 GB on an idle host. The control has no busy process.
Promises: OP5, FM8, FM13.
"""

import os
import re
import subprocess
import time

from harness.servers import ServerProcesses
from support import IS_CONTROL, assert_equal, assert_true, run_case

SERVER_COUNT = 8
BUSY_PROCESS_COUNT = 16
BATCH_COUNT = 8
BATCH_EXTENT_COUNT = 100_000
RESTART_SECONDS_MAX = 150
# Three failovers that each mark three backups down.
VERDICT_COUNT_MAX = 9


def count_verdicts(servers):
    logs = "".join(map(servers.read_log, range(SERVER_COUNT)))
    return len(re.findall("marking a server down .* failure_kind=NotServing", logs))


def is_serving(servers):
    return (servers.get_status() or {}).get("unserved_group_count") == 0


def wait_until_serving(servers):
    start_time = time.monotonic()
    while not is_serving(servers):
        duration, verdict_count = time.monotonic() - start_time, count_verdicts(servers)
        assert_true(
            duration < RESTART_SECONDS_MAX and verdict_count < VERDICT_COUNT_MAX,
            f"after {duration:.0f} s the group is not served, and running servers were marked down {verdict_count} times",
        )
        time.sleep(1)
    return time.monotonic() - start_time


def check_behaviour(pool):
    array = pool.open_run().open_array("extents", create=True)
    for batch in range(BATCH_COUNT):
        first_offset = 2 * batch * BATCH_EXTENT_COUNT
        array.write_many((first_offset + 2 * index, b"x") for index in range(BATCH_EXTENT_COUNT))
    pool.run_command("wait", "--timeout", 90)
    pool.stop_servers()

    servers, cores = ServerProcesses(pool), os.sched_getaffinity(0)
    os.sched_setaffinity(0, {min(cores)})
    servers.start_servers(range(SERVER_COUNT))
    busy_count = 0 if IS_CONTROL else BUSY_PROCESS_COUNT
    busy_processes = [subprocess.Popen(["sh", "-c", "while :; do :; done"]) for _ in range(busy_count)]
    os.sched_setaffinity(0, cores)
    try:
        duration = wait_until_serving(servers)
    finally:
        for process in busy_processes:
            process.kill()
            process.wait()
    assert_equal(count_verdicts(servers), 0, "count of running servers that were marked down")
    assert_equal(bytes(pool.open_run().open_array("extents").read(0, 3).value), b"x\0x", "the first bytes")
    return f"the restart took {duration:.0f} s"


if __name__ == "__main__":
    os.environ["EPOCHSTORE_INDEX_MEMORY"] = "8GiB"
    run_case(check_behaviour, server_count=SERVER_COUNT, cluster_arguments=("--groups", 1))
