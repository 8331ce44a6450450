"""While a job is suspended in the middle of its writes, no call of another client may be pending for 4 s (FM5, FM15, B6).

A thousand ranks write 4 MiB each, and are stopped with SIGSTOP, as a batch scheduler does. A new client then writes 4 MiB at a time.
Kind: paused clients. Each server offers its link to one paused rank after another, with a timeout that grows while the link
carries nothing. The control kills the ranks instead.
"""

import multiprocessing
import os
import signal
import threading
import time

import epochstore
from harness.loopback_links import enter_limited_network
from storage_support import measure_duration
from support import IS_CONTROL, MIB, CaseFailure, assert_true, describe_error, make_values, run_case

IS_EXCLUSIVE = True
PROCESS_COUNT = 4
RANK_COUNT = 1000
RANK_BYTES = 4 * MIB
PENDING_SECONDS_MAX = 4


def run_ranks(ranks, barrier):
    # Connections with equal options are shared, so each rank has a timeout of its own.
    arrays = [epochstore.connect(timeout=60 + rank / 1e6).container("job").open_array("field") for rank in ranks]
    payload, start_event = make_values(1, RANK_BYTES).tobytes(), threading.Event()
    thread_barrier, started_counter = threading.Barrier(len(ranks) + 1), threading.Semaphore(0)

    def write_array(rank, array):
        array.write(rank * RANK_BYTES, payload[: 64 << 10])
        thread_barrier.wait()
        start_event.wait()
        started_counter.release()
        array.write(rank * RANK_BYTES, payload)

    for rank, array in zip(ranks, arrays):
        threading.Thread(target=write_array, args=(rank, array)).start()
    thread_barrier.wait()
    barrier.wait()
    start_event.set()
    for _ in ranks:
        started_counter.acquire()
    barrier.wait()


def check_behaviour(pool):
    pool.open_run("job").open_array("field", create=True)
    payload = make_values(2, 4 * MIB).tobytes()
    context = multiprocessing.get_context("spawn")
    barrier = context.Barrier(PROCESS_COUNT + 1)
    rank_lists = [range(index, RANK_COUNT, PROCESS_COUNT) for index in range(PROCESS_COUNT)]
    processes = [context.Process(target=run_ranks, args=(ranks, barrier)) for ranks in rank_lists]
    for process in processes:
        process.start()
    barrier.wait()
    barrier.wait()
    time.sleep(0.3)
    for process in processes:
        os.kill(process.pid, signal.SIGKILL if IS_CONTROL else signal.SIGSTOP)
    array = pool.open_run(timeout=15).open_array("field", create=True)
    durations, deadline = [], time.monotonic() + 10
    while time.monotonic() < deadline:
        try:
            with measure_duration(durations):
                array.write(0, payload)
        except epochstore.Error as error:
            raise CaseFailure(
                f"with {RANK_COUNT} paused ranks, a write failed after {durations[-1]:.0f} s: {describe_error(error)}"
            ) from error
        time.sleep(0.3)
    summary = f"with {RANK_COUNT} stopped ranks, the longest of {len(durations)} writes took {max(durations):.1f} s"
    assert_true(max(durations) < PENDING_SECONDS_MAX, summary)
    return summary


if __name__ == "__main__":
    enter_limited_network()
    run_case(check_behaviour)
