"""A new Zarr array reads as its fill value, also if it is created at its own URL after its group's deletion was killed.

A process is killed in `open_group("epochstore://run/data.zarr", mode="w")`, once the deletion is visible. The next job
creates an array at "epochstore://run/data.zarr/field", and reads the deleted array's values.
Promises: PY9; docs/use/python.md: a deletion takes effect in one commit, and at a URL "the same rules apply".
Kind: a killed client. The control creates the same array with the group's URL and `name="field"`.
"""

import numpy
import zarr

from epochstore.files import FileSystem
from python_support import start_process
from support import IS_CONTROL, assert_equal, assert_true, run_case

TIMEOUT_SECONDS = 300
GROUP_URL = "epochstore://run/data.zarr"
CHUNK_COUNT = 8000
ARRAY_OPTIONS = {"chunks": (1,), "dtype": "i4", "fill_value": 0, "compressors": None}


def overwrite_group():
    zarr.open_group(GROUP_URL, mode="w")


def check_behaviour(pool):
    tree = FileSystem(pool.open_run())
    zarr.create_array(GROUP_URL, name="field", shape=(0,), **ARRAY_OPTIONS).append(numpy.full(CHUNK_COUNT, 7, "i4"))
    process = start_process(overwrite_group, start_method="spawn")
    while tree.exists("data.zarr/field/zarr.json"):
        assert_true(process.is_alive(), "the deleting process exited before its first commit")
    process.kill()
    process.join()
    store, name = (GROUP_URL, "field") if IS_CONTROL else (f"{GROUP_URL}/field", None)
    array = zarr.create_array(store, name=name, shape=(CHUNK_COUNT,), **ARRAY_OPTIONS)
    assert_equal(int(numpy.count_nonzero(array[:])), 0, "count of the deleted array's elements in the new array")
    return "the new array has only fill values"


if __name__ == "__main__":
    run_case(check_behaviour)
