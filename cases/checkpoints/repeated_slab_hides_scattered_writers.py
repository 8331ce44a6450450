"""A get must return the stored values if some ranks put a slab twice and other ranks put scattered points.

Two ranks own the upper half of a field. Each puts its part as two slabs, and then puts the first slab again with new
values. Eight ranks own the points of the lower half. A reader selects the upper half and one row of the lower half.
Promises: CK1, CK7, B5. Kind: plain use, no fault. The control omits the repeated put.
"""

import numpy

from checkpoints_support import attach_copy
from support import IS_CONTROL, assert_success, assert_true, run_case

SHAPE = (4000, 64)
POINT_RANK_COUNT = 8
SENTINEL = -1.0


def check_behaviour(pool):
    run = pool.open_run()
    expected = numpy.arange(1.0, SHAPE[0] * SHAPE[1] + 1).reshape(SHAPE)
    with run.begin_checkpoint(1) as checkpoint:
        checkpoint.define("field", SHAPE, "f8")
        for start in (0, 1000):
            first, second = slice(start, start + 500), slice(start + 500, start + 1000)
            with attach_copy(checkpoint) as rank:
                rank["field"][first] = expected[first]
                rank["field"][second] = expected[second]
                if not IS_CONTROL:
                    expected[first] += 0.5
                    rank["field"][first] = expected[first]
        points = numpy.random.default_rng(1).permutation(numpy.argwhere(numpy.ones((2000, 64), bool)) + (2000, 0))
        for rank_points in numpy.array_split(points, POINT_RANK_COUNT):
            with attach_copy(checkpoint) as rank:
                rank["field"].put_many(rank_points, 1, expected[tuple(rank_points.T)])

    actual = numpy.full((2001, 64), SENTINEL)
    with run.open_checkpoint() as checkpoint, assert_success("the get"):
        checkpoint["field"].get_into(slice(0, 2001), actual)
    wrong_count = numpy.count_nonzero(actual != expected[:2001])
    assert_true(
        wrong_count == 0,
        f"the get succeeded with {wrong_count} wrong elements; "
        f"{numpy.count_nonzero(actual == SENTINEL)} kept the earlier contents of the output buffer",
    )
    return "all elements are correct"


if __name__ == "__main__":
    run_case(check_behaviour)
