"""The CPU time of a commit must not follow a variable's element count when ranks also write a few ghost cells.

64 ranks write scattered cells of 16 levels, and 10 cells each that another rank owns. The control has no ghost cells.
A commit that takes over 300 s also outlives its candidate snapshot, and fails.
Kind: one process does work for each element of all ranks.
"""

import time

import numpy

from support import assert_true, run_case, write_checkpoint

RANK_COUNT, LEVEL_COUNT, CELL_COUNT = 64, 16, 1_600_000


def measure_commit(run, step, ghost_count):
    generator, checkpoint = numpy.random.default_rng(1), run.begin_checkpoint(step)
    variable = checkpoint.define("temperature", (LEVEL_COUNT, CELL_COUNT), "u1")
    for owned_cells in numpy.array_split(generator.permutation(CELL_COUNT), RANK_COUNT):
        variable[:, numpy.concatenate([owned_cells, generator.integers(0, CELL_COUNT, ghost_count)])] = 1
        checkpoint.flush()
    start_seconds = time.process_time()
    checkpoint.commit()
    return time.process_time() - start_seconds


def check_behaviour(pool):
    run = pool.open_run()
    write_checkpoint(run, 1)
    control_seconds, ghost_seconds = measure_commit(run, 2, 0), measure_commit(run, 3, 10)
    detail = f"CPU time of the commit: {control_seconds:.2f} s without ghost cells, {ghost_seconds:.2f} s with them"
    assert_true(ghost_seconds < max(1, 20 * control_seconds), detail)
    return detail


if __name__ == "__main__":
    run_case(check_behaviour)
