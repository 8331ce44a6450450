"""The CPU time of a get of N boxes must not grow with N times the count of puts that wrote the variable.

The control has the same 80,000 rows, written by one `put_many`. The previous release passes.
Kind: a quadratic algorithm in the read planner.
"""

import time

import numpy

from support import assert_true, run_case

ROW_COUNT, ROW_LENGTH = 80_000, 16


def check_behaviour(pool):
    run, rows = pool.open_run(), numpy.random.default_rng(1).permutation(ROW_COUNT)
    values = numpy.arange(ROW_COUNT * ROW_LENGTH, dtype="f8").reshape(ROW_COUNT, ROW_LENGTH)
    starts, cpu_seconds = numpy.stack([rows, 0 * rows], axis=1), {}
    with run.begin_checkpoint(1) as checkpoint:
        checkpoint.define("one_put", values.shape, "f8").put_many(starts, (1, ROW_LENGTH), values[rows])
        variable = checkpoint.define("put_per_row", values.shape, "f8")
        for row in rows.tolist():
            variable[row] = values[row]
    for name in ("one_put", "put_per_row"):
        with run.open_checkpoint() as checkpoint:
            start_seconds = time.process_time()
            stored = checkpoint[name].get_many(starts, (1, ROW_LENGTH))
            cpu_seconds[name] = round(time.process_time() - start_seconds, 2)
        assert_true(numpy.array_equal(stored, values[rows].ravel()), f"{name} has wrong values")
    detail = f"CPU seconds of one get of {values.nbytes} bytes: {cpu_seconds}"
    assert_true(cpu_seconds["put_per_row"] < max(3, 30 * cpu_seconds["one_put"]), detail)
    return detail


if __name__ == "__main__":
    run_case(check_behaviour)
