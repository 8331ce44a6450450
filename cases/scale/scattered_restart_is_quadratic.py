"""One rank's restart of its tiny scattered patches must not cost more as the count of writers grows.

Each writer puts 300 patches of 32 bytes at random positions. One new process gets as many random patches, and measures
its processor time. If that follows the count of writers, a restart of all ranks follows its square. In the control,
each rank's patches are adjacent.
Kind: plain use; a restart of thousands of ranks takes too long to finish.
"""

import os
import pickle

import numpy

from support import assert_true, run_case, run_python

PATCH_COUNT = 300
PATCH_LENGTH = 4
WRITER_COUNTS = (200, 3200)

READER_SOURCE = """
import sys, time, epochstore, numpy

starts, patch_length = numpy.load("starts.npy"), int(sys.argv[2])
with epochstore.connect().container(sys.argv[1]).open_checkpoint(step=1) as checkpoint:
    field, start_time = checkpoint["field"], time.process_time()
    values = field.get_many(starts, patch_length)
    print(time.process_time() - start_time)
assert numpy.array_equal(values, (starts[:, None] + numpy.arange(patch_length)).ravel())
"""


def divide_patches(writer_count, seed):
    """Return the first indexes of each rank's patches."""
    patches = numpy.arange(writer_count * PATCH_COUNT)
    if os.environ.get("CASE_CONTROL") != "1":
        numpy.random.default_rng(seed).shuffle(patches)
    return numpy.sort(patches.reshape(writer_count, PATCH_COUNT)) * PATCH_LENGTH


def measure_get(pool, writer_count):
    name = f"run-{writer_count}"
    with pool.open_run(name).begin_checkpoint(1) as checkpoint:
        checkpoint.define("field", (writer_count * PATCH_COUNT * PATCH_LENGTH,), "i8")
        handle = pickle.dumps(checkpoint)
        for starts in divide_patches(writer_count, seed=1):
            with pickle.loads(handle) as writer:
                writer["field"].put_many(starts, PATCH_LENGTH, (starts[:, None] + numpy.arange(PATCH_LENGTH)).ravel())
    numpy.save("starts.npy", divide_patches(writer_count, seed=2)[0])
    return min(float(run_python("-c", READER_SOURCE, name, PATCH_LENGTH, check=True).stdout) for _ in range(3))


def check_behaviour(pool):
    few_seconds, many_seconds = (measure_get(pool, writer_count) for writer_count in WRITER_COUNTS)
    detail = f"processor seconds of one get: {few_seconds:.3f} and {many_seconds:.3f} with {WRITER_COUNTS} writers"
    assert_true(many_seconds < 4 * few_seconds + 0.02, detail)
    return detail


if __name__ == "__main__":
    run_case(check_behaviour)
