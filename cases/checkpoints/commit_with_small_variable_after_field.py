"""A checkpoint of many ranks must commit if a scalar or a coordinate is defined after the distributed fields.

The first two jobs are controls: one has a rank less, and one defines its scalar first.
Kind: a commit reads metadata that it has not stored yet.
"""

import pickle
from concurrent.futures import ThreadPoolExecutor

import numpy

from support import assert_equal, assert_success, assert_true, run_case

# The counts of ranks, of field shapes and of small variables, and whether the small variables are defined first.
JOBS = [(255, 1, 1, False), (256, 1, 1, True), (256, 1, 1, False), (128, 2, 1, False), (64, 4, 1, False)]
JOBS += [(1024, 1, 1, False), (1000, 1, 8, False), (64, 1, 300, True)]


def write_small_variables(checkpoint, count):
    for index in range(count):
        checkpoint.define(f"small{index}", index or (), "f8")[...] = index + 0.5


def write_job(run, rank_count, field_count, small_count, is_small_first):
    with run.begin_checkpoint(1) as checkpoint:
        write_small_variables(checkpoint, small_count if is_small_first else 0)
        for index in range(field_count):
            checkpoint.define(f"field{index}", (rank_count, 100 + index), "f8")
        write_small_variables(checkpoint, 0 if is_small_first else small_count)
        handle = pickle.dumps(checkpoint)

        def write_rank(rank):
            with pickle.loads(handle) as attached:
                for index in range(field_count):
                    attached[f"field{index}"][rank] = rank

        with ThreadPoolExecutor(16) as executor:
            list(executor.map(write_rank, range(rank_count)))


def check_behaviour(pool):
    for job_index, job in enumerate(JOBS):
        run, (rank_count, _, small_count, _) = pool.open_run(f"run{job_index}"), job
        label = "rank_count={} field_count={} small_count={} is_small_first={}".format(*job)
        with assert_success(f"the checkpoint with {label}"):
            write_job(run, *job)
        with run.open_checkpoint() as checkpoint:
            assert_true((checkpoint["field0"][:].T == numpy.arange(rank_count)).all(), f"{label}: wrong field0")
            for index in range(small_count):
                assert_equal(set(checkpoint[f"small{index}"][...].flat), {index + 0.5}, f"{label}: small{index}")
    return f"all {len(JOBS)} jobs commit"


if __name__ == "__main__":
    run_case(check_behaviour)
