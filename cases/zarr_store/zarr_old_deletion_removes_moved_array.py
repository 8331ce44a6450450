"""A Zarr deletion removes only what its directory had, also if its process was killed.

A process is killed in `open_group(URL, mode="w")`, once the deletion is visible. A finished array is then moved into that
directory, and `open_group(URL, mode="a")` deletes it. Promises: PY9, FS7; docs/use/python.md: a deletion takes effect in one
commit. Kind: a killed client. The control lets the deleting process finish.
"""

import numpy
import zarr

from epochstore.files import FileSystem
from python_support import start_process
from support import IS_CONTROL, assert_equal, assert_true, run_case

GROUP_URL = "epochstore://run/data.zarr"


def overwrite_group():
    zarr.open_group(GROUP_URL, mode="w")


def check_behaviour(pool):
    tree = FileSystem(pool.open_run())
    zarr.create_array("epochstore://run/staging/result", data=numpy.arange(4))
    zarr.create_array(GROUP_URL, name="obsolete", shape=(0,), chunks=(1,), dtype="i4").append(numpy.ones(5000, "i4"))
    process = start_process(overwrite_group, start_method="spawn")
    if not IS_CONTROL:
        while tree.exists("data.zarr/obsolete/zarr.json"):
            assert_true(process.is_alive(), "the deleting process exited before its first commit")
        process.kill()
    process.join()
    tree.mv("staging/result", "data.zarr/result", recursive=True)
    expected = tree.find("data.zarr/result")
    assert_equal(zarr.open_array(f"{GROUP_URL}/result", mode="r")[:].tolist(), [0, 1, 2, 3], "values after the move")
    zarr.open_group(GROUP_URL, mode="a")
    assert_equal(tree.find("data.zarr/result"), expected, 'files of the moved array after open_group(mode="a")')
    return "the moved array is intact"


if __name__ == "__main__":
    run_case(check_behaviour)
