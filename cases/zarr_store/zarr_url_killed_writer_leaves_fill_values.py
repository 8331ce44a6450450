"""A Zarr writer at an `epochstore://` URL that is killed must leave each chunk's old or new values.

The writer keeps rewriting ones with ones. The control stops it between two writes.
Promises: PY9, if it covers Zarr at a URL; FM5, FM11. Kind: one client crash.
"""

import random
import subprocess
import sys
import time
from pathlib import Path

import numpy
import zarr

from support import IS_CONTROL, assert_true, run_case

WRITER_SOURCE = """
import os, zarr
array = zarr.open_array("epochstore://run/field.zarr", mode="r+")
print(flush=True)
while not os.path.exists("stop"):
    array[:] = 1
"""


def check_behaviour(pool):
    pool.open_run()
    array = zarr.create_array("epochstore://run/field.zarr", data=numpy.ones(1600, "i8"), chunks=(10,), shards=(100,))
    for round_index in range(3 if IS_CONTROL else 30):
        writer = subprocess.Popen([sys.executable, "-c", WRITER_SOURCE], stdout=subprocess.PIPE)
        writer.stdout.readline()
        time.sleep(random.uniform(0.2, 0.5))
        Path("stop").touch() if IS_CONTROL else writer.kill()
        writer.wait()
        time.sleep(1.2)
        fill_count = numpy.count_nonzero(array[:] == 0)
        assert_true(
            fill_count == 0,
            f"round {round_index}: {fill_count} of {array.size} acknowledged elements read as the fill value",
        )
    return "all elements keep their values"


if __name__ == "__main__":
    run_case(check_behaviour)
