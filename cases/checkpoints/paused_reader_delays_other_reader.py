"""A paused reader must not delay another reader's get.

4,200 writers with many decompositions make the commit defer its directories. One reader is stopped by SIGSTOP as soon
as its first get has written to the run. Another reader's first get must then take about as long as it does alone.
Promise: B6 (CK23 allows 2 s). Kind: one paused client. The control starts no first reader.
"""

import multiprocessing
import os
import pickle
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from checkpoints_support import attach_copy
from support import IS_CONTROL, assert_equal, assert_true, run_case

# The verdict is a difference of timings, so no other case may run meanwhile.
IS_EXCLUSIVE = True
WRITER_COUNT = 4200
VARIABLE_COUNT = 32
TRIAL_COUNT = 3
DELAY_SECONDS_MAX = 0.7
POINT = (7, 0, 0, 0, 0, 0, 0, 0)


def write_deferred_checkpoint(run):
    """Variable `index` has the shape (WRITER_COUNT, 1, ..., 1, 2 * index + 3). Each writer puts every other element."""
    with run.begin_checkpoint(1, writer_count=1) as checkpoint:
        shapes = {f"v{index}": (WRITER_COUNT, *[1] * 6, 2 * index + 3) for index in range(VARIABLE_COUNT)}
        message = pickle.dumps([checkpoint.define(name, shape, "u2") for name, shape in shapes.items()])

        def put_rows(rank):
            variables = pickle.loads(message)
            with variables[0].checkpoint:
                for variable in variables:
                    variable[rank, ..., ::2] = rank

        with ThreadPoolExecutor(8) as executor:
            list(executor.map(put_rows, range(WRITER_COUNT)))


def read_point(checkpoint, connection):
    variable = checkpoint["v0"]
    connection.send("ready")
    connection.recv()
    variable[POINT]


def measure_get(run, reader, pauses_other_reader):
    """Return the seconds of a first get, after a commit has removed the stored index shards."""
    epoch = run.begin_checkpoint(2).commit().epoch
    variable, process = attach_copy(reader)["v0"], None
    try:
        if pauses_other_reader:
            connection, child_connection = multiprocessing.Pipe()
            process = multiprocessing.get_context("spawn").Process(target=read_point, args=(reader, child_connection))
            process.start()
            connection.recv()
            epoch = run.open_object(1).put("marker", "", b"")
            connection.send("start")
            while process.is_alive() and not run.diff(epoch):
                pass
            if process.is_alive():
                os.kill(process.pid, signal.SIGSTOP)
        start_time = time.monotonic()
        assert_equal(int(variable[POINT]), POINT[0], "the element")
        return time.monotonic() - start_time
    finally:
        if process:
            process.kill()
            process.join()


def check_behaviour(pool):
    run = pool.open_run()
    write_deferred_checkpoint(run)
    with run.open_checkpoint(1) as reader:
        trials = [
            (measure_get(run, reader, False), measure_get(run, reader, not IS_CONTROL)) for _ in range(TRIAL_COUNT)
        ]
    alone_seconds, paused_seconds = (sorted(seconds)[TRIAL_COUNT // 2] for seconds in zip(*trials, strict=True))
    description = f"the median get took {alone_seconds:.2f} s alone, and {paused_seconds:.2f} s in the other trials"
    assert_true(paused_seconds - alone_seconds < DELAY_SECONDS_MAX, description + ", beside a paused reader")
    return description


if __name__ == "__main__":
    run_case(check_behaviour)
