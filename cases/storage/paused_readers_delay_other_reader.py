"""While the ranks of a restart are paused, no call of another client may be pending for 4 s (FM5, FM15, B6).

The ranks read a large array, and are stopped with SIGSTOP. Two other clients then read 8 MiB at a time: one that has
connected before the ranks, and one that connects last.
Kind: paused clients. Their unsent replies hold the servers' reply budgets. The control kills the ranks instead.
"""

import multiprocessing
import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import epochstore
from harness.loopback_links import enter_limited_network
from storage_support import measure_duration
from support import IS_CONTROL, MIB, assert_true, make_values, run_case

IS_EXCLUSIVE = True
PROCESS_COUNT = 4
RANK_COUNT = 400
ARRAY_BYTES = 32 * MIB
PENDING_SECONDS_MAX = 4


def run_ranks(ranks, barrier):
    # Connections with equal options are shared, so each rank has a timeout of its own.
    arrays = [epochstore.connect(timeout=60 + rank / 1e6).container("run").open_array("field") for rank in ranks]
    output = bytearray(ARRAY_BYTES)
    start_event = threading.Event()

    def read_array(array):
        array.read(0, 4 * MIB)
        start_event.wait()
        while True:
            array.read_into(0, output)

    for array in arrays:
        threading.Thread(target=read_array, args=(array,)).start()
    time.sleep(5)
    barrier.wait()
    start_event.set()


def measure_longest_call(open_array):
    durations, deadline = [], time.monotonic() + 20
    with measure_duration(durations):
        array = open_array()
    while time.monotonic() < deadline:
        with measure_duration(durations):
            array.read(0, 8 * MIB)
        time.sleep(0.1)
    return max(durations)


def check_behaviour(pool):
    array = pool.open_run().open_array("field", create=True)
    array.write(0, make_values(1, ARRAY_BYTES).tobytes())
    context = multiprocessing.get_context("spawn")
    barrier = context.Barrier(PROCESS_COUNT + 1)
    processes = [
        context.Process(target=run_ranks, args=(range(index, RANK_COUNT, PROCESS_COUNT), barrier))
        for index in range(PROCESS_COUNT)
    ]
    for process in processes:
        process.start()
    barrier.wait()
    time.sleep(2)
    for process in processes:
        os.kill(process.pid, signal.SIGKILL if IS_CONTROL else signal.SIGSTOP)
    with ThreadPoolExecutor(2) as executor:
        # A different timeout gives the second client its own connections.
        openers = [lambda: array, lambda: pool.open_run(timeout=29).open_array("field")]
        first_seconds, last_seconds = executor.map(measure_longest_call, openers)
    summary = f"the longest call took {first_seconds:.1f} s for the first client, and {last_seconds:.1f} s for the last"
    assert_true(max(first_seconds, last_seconds) < PENDING_SECONDS_MAX, summary)
    return summary


if __name__ == "__main__":
    enter_limited_network()
    run_case(check_behaviour)
