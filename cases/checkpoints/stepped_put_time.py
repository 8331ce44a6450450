"""Two interleaved stepped puts of 16 MB must take at most 1 s or 10 times as long as one contiguous put.

Kind: the cost is per element instead of per byte.
"""

import time

import numpy

from support import assert_true, run_case

IS_EXCLUSIVE = True


def check_behaviour(pool):
    run, values, durations = pool.open_run(), numpy.arange(2_000_000.0), []
    for step, keys in enumerate(([slice(None)], [slice(0, None, 2), slice(1, None, 2)])):
        start_time = time.monotonic()
        with run.begin_checkpoint(step) as checkpoint:
            variable = checkpoint.define("a", values.shape, "f8")
            for key in keys:
                variable[key] = values[key]
        durations.append(time.monotonic() - start_time)
    detail = f"contiguous put {durations[0]:.2f} s, stepped puts {durations[1]:.2f} s"
    assert_true(durations[1] <= max(1, 10 * durations[0]), detail)
    assert_true(numpy.array_equal(run.open_checkpoint()["a"][:], values), "the stepped puts stored wrong values")
    return detail


if __name__ == "__main__":
    run_case(check_behaviour)
