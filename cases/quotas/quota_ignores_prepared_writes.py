"""Concurrent cross-group writes may exceed a quota by about one write per group, and not by a multiple of that.

Each write has a small header in one chunk and its data in another. Every container gets a quota for about eight writes.
Promise: LI7. Kind: one slow server (pauses of 0.4 s), which delays the commits of its groups. CASE_CONTROL=1 leaves out the pauses.
"""

import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import epochstore
from support import IS_CONTROL, MIB, assert_true, make_values, run_case

SERVER_COUNT = 8
GROUP_COUNT = 4
CONTAINER_COUNT = 8
WRITER_COUNT = 64
DATA_BYTES = 16 << 10
QUOTA_BYTES = 12 * DATA_BYTES


def check_behaviour(pool):
    data = make_values(1, DATA_BYTES).tobytes()
    paused_index = max(set(range(SERVER_COUNT)) - set(pool.get_status()["service_voters"]))
    # Connections with equal options are shared, so each writer has a timeout of its own.
    connections = [epochstore.connect(timeout=15 + index / 1e6) for index in range(WRITER_COUNT)]
    names = [f"run-{index}" for index in range(CONTAINER_COUNT)]
    for name in names:
        pool.run_command("container", "create", name, "--quota", QUOTA_BYTES)
        pool.open_run(name).open_array("array", create=True).write(0, b"x")

    def throttle_server():
        while not IS_CONTROL:
            pool.signal_server(paused_index, signal.SIGSTOP)
            time.sleep(0.4)
            pool.signal_server(paused_index, signal.SIGCONT)
            time.sleep(0.02)

    barrier = threading.Barrier(
        CONTAINER_COUNT * WRITER_COUNT, threading.Thread(target=throttle_server, daemon=True).start
    )

    def write_record(name, index):
        array = connections[index].container(name).open_array("array")
        barrier.wait()
        try:
            array.write_many([(8 * index, b"header.."), (16 * MIB + index * DATA_BYTES, data)])
        except (epochstore.NoSpaceError, epochstore.OutcomeUnknownError):
            return False
        return True

    with ThreadPoolExecutor(barrier.parties) as executor:
        writes = [[executor.submit(write_record, name, index) for index in range(WRITER_COUNT)] for name in names]
    counts = [sum(write.result() for write in container_writes) for container_writes in writes]
    count_max = QUOTA_BYTES // DATA_BYTES + 2 * GROUP_COUNT
    summary = f"containers with a quota of {QUOTA_BYTES} bytes accepted {counts} writes of {DATA_BYTES} bytes; the bound is {count_max}"
    assert_true(max(counts) <= count_max, summary)
    return summary


if __name__ == "__main__":
    run_case(check_behaviour, server_count=SERVER_COUNT, cluster_arguments=("--groups", GROUP_COUNT))
