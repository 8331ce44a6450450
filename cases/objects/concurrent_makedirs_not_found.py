"""Ranks that all create one output directory, and then each a file in it, all succeed, and every file exists.

Promises FS7 (a creation is atomic, and visible to all on return) and FM8 (every error has a documented cause);
epochstore_files.h says that any number of processes may create the same directories at once.
Fault: none. With CASE_CONTROL=1 the parent process creates each directory before the ranks start.
"""

import multiprocessing
import random
import time

import epochstore
from epochstore.files import FileSystem
from support import IS_CONTROL, assert_equal, assert_true, run_case

RANK_COUNT, STEP_COUNT = 8, 200


def format_directory(step):
    return f"/step-{step}/fields"


def run_rank(rank, barrier, errors):
    tree = FileSystem(epochstore.connect().container("run"))
    for step in range(STEP_COUNT):
        barrier.wait()
        time.sleep(random.uniform(0, 0.01))
        try:
            tree.makedirs(format_directory(step), exist_ok=True)
            tree.pipe_file(f"{format_directory(step)}/rank-{rank}", b"contents")
        except OSError as error:
            errors.put(f"step {step}, rank {rank}: {error!r}")


def check_behaviour(pool):
    tree, context = FileSystem(pool.open_run()), multiprocessing.get_context("spawn")
    for step in range(STEP_COUNT * IS_CONTROL):
        tree.makedirs(format_directory(step))
    barrier, errors, messages = context.Barrier(RANK_COUNT, timeout=60), context.SimpleQueue(), []
    ranks = [context.Process(target=run_rank, args=(rank, barrier, errors)) for rank in range(RANK_COUNT)]
    for process in ranks:
        process.start()
    while any(process.is_alive() for process in ranks) or not errors.empty():
        time.sleep(0.1) if errors.empty() else messages.append(errors.get())
    assert_true(all(process.exitcode == 0 for process in ranks), "unexpected exit status of a rank")
    assert_true(not messages, f"{len(messages)} of {RANK_COUNT * STEP_COUNT} creations failed, first {messages[:1]}")
    for step in range(STEP_COUNT):
        names = sorted(path.rsplit("/", 1)[-1] for path in tree.ls(format_directory(step), detail=False))
        assert_equal(names, [f"rank-{rank}" for rank in range(RANK_COUNT)], f"files of step {step}")
    return f"all {RANK_COUNT * STEP_COUNT} creations succeeded"


if __name__ == "__main__":
    run_case(check_behaviour)
