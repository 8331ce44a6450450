"""A complete attempt must commit, also if the run's previous checkpoint has become unreadable.

Three disks of a pool of five lose their contents, which makes step 1 unreadable. The running job then writes step 2 completely,
with ghost cells. In the control its two ranks' parts do not overlap.
Promises: CK1 (a complete attempt commits), FM4 (only affected calls fail). Kind: three failures before the attempt.
"""

import os

import epochstore
from checkpoints_support import attach_copy
from support import IS_CONTROL, assert_success, assert_true, capture_refusal, run_case

VARIABLE_NAMES = [os.urandom(200).hex() for _ in range(1000)]


def write_step(run, step, writer_count):
    ghost_count = 0 if IS_CONTROL else 1
    with run.begin_checkpoint(step, writer_count=writer_count) as checkpoint, attach_copy(checkpoint) as worker:
        for name in VARIABLE_NAMES:
            checkpoint.define(name, (8,), "i8")[: 4 + ghost_count] = step
            worker.define(name, (8,), "i8")[4 - ghost_count :] = step


def check_behaviour(pool):
    # The commit checks the coverage differently with and without a writer count.
    runs = {writer_count: pool.open_run(f"run-{writer_count}", timeout=10) for writer_count in (None, 1)}
    for writer_count, run in runs.items():
        write_step(run, 1, writer_count)
    for directory in pool.list_data_directories()[:3]:
        for path in directory.glob("segment-*"):
            with open(path, "r+b") as file:
                file.write(bytes(path.stat().st_size))
                os.fsync(file.fileno())
    for writer_count, run in runs.items():
        reader_run = pool.open_run(f"run-{writer_count}", timeout=10)
        error = capture_refusal(
            lambda run=reader_run: list(run.open_checkpoint(step=1)), epochstore.DataUnreadableError
        )
        assert_true(error, "unexpected success of opening the damaged checkpoint")
        with assert_success(f"the complete step 2 with {writer_count=}"):
            write_step(run, 2, writer_count)
    return "step 2 has committed"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=5)
