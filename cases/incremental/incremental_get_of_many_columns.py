"""An incremental variable must read back on a decomposition into columns, as the same variable does otherwise.

The variable has 64 levels of 128 x 160 cells, 5 MiB in all, and one chunk per level. A rank reads its 20,480 columns
with one get. The library cuts puts into operations of an allowed size, and must do the same for gets.
Promise: CK1 ("on any decomposition"). Kind: plain use, no fault. The control defines the variable as not incremental.
"""

import numpy

from support import IS_CONTROL, assert_success, assert_true, run_case

SHAPE = (64, 128, 160)


def check_behaviour(pool):
    run = pool.open_run()
    values = numpy.arange(numpy.prod(SHAPE), dtype="f4").reshape(SHAPE)
    with run.begin_checkpoint(1) as checkpoint:
        checkpoint.define("field", SHAPE, "f4", incremental=not IS_CONTROL, chunks=(1, *SHAPE[1:]))[:] = values
    starts = numpy.argwhere(numpy.ones((1, *SHAPE[1:]), bool))
    with run.open_checkpoint() as checkpoint, assert_success(f"the get of {len(starts)} columns"):
        columns = checkpoint["field"].get_many(starts, (SHAPE[0], 1, 1))
    assert_true(numpy.array_equal(columns, values.reshape(SHAPE[0], -1).T.ravel()), "the columns have wrong values")
    return f"read {len(starts)} columns"


if __name__ == "__main__":
    run_case(check_behaviour)
