"""A get of the columns of a 16 MiB variable that was written by rows must take under 1.5 GiB of memory.

The control reads the same elements by rows. The previous release passes.
Kind: the read plan has no memory bound.
"""

import numpy

from support import assert_true, run_case, run_python

LENGTH = 2048
READER_SOURCE = """
import resource, sys, epochstore, numpy

variable, axis = epochstore.connect().container("run").open_checkpoint()["field"], int(sys.argv[1])
length = variable.shape[0]
starts, counts = numpy.zeros((length, 2), "i8"), [length, length]
starts[:, axis], counts[axis] = range(length), 1
stored = variable.get_many(starts, counts).reshape(length, length).swapaxes(0, axis)
assert numpy.array_equal(stored.ravel(), numpy.arange(length * length))
print(resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10)
"""


def check_behaviour(pool):
    with pool.open_run().begin_checkpoint(1) as checkpoint:
        variable = checkpoint.define("field", (LENGTH, LENGTH), "i4")
        for row in range(LENGTH):
            variable[row] = numpy.arange(row * LENGTH, (row + 1) * LENGTH, dtype="i4")
    row_mib, column_mib = (int(run_python("-c", READER_SOURCE, axis, check=True).stdout) for axis in (0, 1))
    detail = f"peak resident memory: {row_mib} MiB by rows, {column_mib} MiB by columns"
    assert_true(max(row_mib, column_mib) < 1536, detail)
    return detail


if __name__ == "__main__":
    run_case(check_behaviour)
