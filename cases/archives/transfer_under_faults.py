"""A checkpoint of 2,000 streams must reach a pool of another size bit for bit, while its job keeps writing.

The job keeps only its latest checkpoint. One part of the export and one of the import are killed and repeated, and a
server of each pool is killed meanwhile.
"""

import itertools
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy

from archives_support import assert_only_checkpoints, finish_transfers, start_second_pool, start_transfer
from support import MIB, assert_equal, assert_true, list_complete_steps, make_values, run_case, wait_until

STREAM_COUNT = 2000
READER_COUNT = 7
PART_COUNT = 4
FIELD = make_values(1, STREAM_COUNT * 68 << 10).reshape(STREAM_COUNT, -1)


def write_streams(run):
    with run.begin_checkpoint(1) as checkpoint:
        variable = checkpoint.define("field", FIELD.shape, FIELD.dtype)
        for index, values in enumerate(FIELD):
            variable[index] = values
            checkpoint.flush()


def continue_job(run, stop_event):
    for step in itertools.count(2):
        with run.begin_checkpoint(step) as checkpoint:
            checkpoint.define("small", (MIB // 8,), "u8")[:] = make_values(step, MIB)
        if stop_event.wait(0.2):
            return


def run_parts(pool, arguments, has_started, report_start):
    """Kill part 0 and a server during that part's transfer. Then run all parts at once."""
    process = start_transfer(pool, *arguments, "--part", f"0/{PART_COUNT}")
    assert_true(wait_until(has_started, 120, poll_seconds=0.001), f"{arguments[0]} did not start")
    process.kill()
    process.wait()
    report_start()
    processes = [start_transfer(pool, *arguments, "--part", f"{index}/{PART_COUNT}") for index in range(PART_COUNT)]
    pool.kill_server(2)
    assert_true(any("is complete" in output for output in finish_transfers(processes)), "no part was the last")


def check_behaviour(pool):
    run, archive, stop_event = pool.open_run(), Path("archive"), threading.Event()
    run.set_retention(1)
    write_streams(run)
    with ThreadPoolExecutor(1) as executor, start_second_pool(9) as (second_pool, destination):
        jobs = []

        def start_job():
            jobs.append(executor.submit(continue_job, run, stop_event))
            assert_true(wait_until(lambda: len(list_complete_steps(run)) > 1, 60), "the job committed nothing")

        try:
            run_parts(pool, ["export", "run", archive, "--step", 1], lambda: any(archive.glob("data-*")), start_job)
            run_parts(second_pool, ["import", archive, "run"], destination.list_checkpoints, lambda: None)
        finally:
            stop_event.set()
        jobs[0].result()
        assert_equal(sorted(archive.glob("*partial*")), [], "partial files")
        assert_only_checkpoints(destination)
        with destination.open_checkpoint(1) as checkpoint:
            for columns in numpy.array_split(range(FIELD.shape[1]), READER_COUNT):
                key = (slice(None), slice(columns[0], columns[-1] + 1))
                assert_true(numpy.array_equal(checkpoint["field"][key], FIELD[key]), f"field[{key}] differs")
    return "the restart is identical"


if __name__ == "__main__":
    run_case(check_behaviour)
