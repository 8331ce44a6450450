"""Opening an array that was restored after a killed deletion must not remove its chunks. The control opens with mode "r".

The restore copies only missing files, like `rsync -a`. With the long path, the keys exceed one commit.
"""

import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy
import zarr

from epochstore.files import FileSystem
from support import IS_CONTROL, assert_equal, assert_true, run_case

CHUNK_COUNT, ARRAY_PATH, URL = 700, "/".join(["a" * 250] * 4), "epochstore://run/data.zarr"


def count_fill_values(mode):
    return int((zarr.open_array(URL, path=ARRAY_PATH, mode=mode)[:] == 0).sum())


def copy_missing_files(tree):
    existing_paths = {path.strip("/") for path in tree.find("data.zarr")}
    paths = [path for path in Path("data.zarr").rglob("*") if path.is_file() and str(path) not in existing_paths]
    with ThreadPoolExecutor(16) as executor:
        list(executor.map(lambda path: tree.pipe(str(path), path.read_bytes()), paths))
    return len(paths)


def check_behaviour(pool):
    tree = FileSystem(pool.open_run())
    zarr.create_array("data.zarr", name=ARRAY_PATH, data=numpy.ones(CHUNK_COUNT, "u1"), chunks=(1,), fill_value=0)
    copy_missing_files(tree)
    deleter = subprocess.Popen([sys.executable, "-c", f"import zarr; zarr.open_group({URL!r}, mode='w')"])
    while tree.exists(f"data.zarr/{ARRAY_PATH}/zarr.json"):
        pass
    deleter.kill()
    deleter.wait()
    assert_true(copy_missing_files(tree) > CHUNK_COUNT, "the killed deletion has left chunks visible")
    assert_equal(count_fill_values("r"), 0, "setup: missing chunks after the restore")
    assert_equal(count_fill_values("r" if IS_CONTROL else "r+"), 0, "missing chunks after open_array")
    return "the restored array is complete"


if __name__ == "__main__":
    run_case(check_behaviour)
