"""An array that is uploaded after a killed deletion must not have the deleted array's chunks once it is opened for writing.

With the long path, the keys exceed one commit. Fault: SIGKILL. With CASE_CONTROL=1 the deletion finishes.
"""

import subprocess
import sys

import numpy
import zarr

from epochstore.files import FileSystem
from support import IS_CONTROL, assert_equal, run_case

CHUNK_COUNT, ARRAY_PATH, URL = 700, "/".join(["a" * 250] * 4), "epochstore://run/data.zarr"


def check_behaviour(pool):
    tree = FileSystem(pool.open_run())
    zarr.create_array(URL, name=ARRAY_PATH, data=numpy.ones(CHUNK_COUNT, "u1"), chunks=(1,), fill_value=0)
    deleter = subprocess.Popen([sys.executable, "-c", f"import zarr; zarr.open_group({URL!r}, mode='w')"])
    while tree.exists(f"data.zarr/{ARRAY_PATH}/zarr.json"):
        pass
    if not IS_CONTROL:
        deleter.kill()
    deleter.wait()
    zarr.create_array("new.zarr", name=ARRAY_PATH, shape=CHUNK_COUNT, dtype="u1", chunks=(1,), fill_value=0)
    tree.put("new.zarr/", "data.zarr", recursive=True)
    zarr.create_group(URL, path="sibling")
    assert_equal(int(zarr.open_array(URL, path=ARRAY_PATH, mode="r+")[:].sum()), 0, "deleted chunks in the new array")
    return "the new array is empty"


if __name__ == "__main__":
    run_case(check_behaviour)
