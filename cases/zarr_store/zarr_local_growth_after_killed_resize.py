"""After a killed append or shrink at a URL, no growth on a mount or of a copy shows the values outside the shape.

The mount refuses the growth, and the tools that copy the array fail, until a resize at the URL has cleared the values.
In the control the append and the shrink finish.
"""

import errno
import itertools
import multiprocessing
import os
import signal
import subprocess
import time
from unittest import mock

import numpy as np
import zarr

from epochstore import _zarr_transactions
from epochstore.zarr_store import ZarrStore
from files_support import mount_container
from support import IS_CONTROL, assert_equal, run_case

DIRECTORY_CACHE_SECONDS = 1
EXPECTED_VALUES = [[1]] + [[0]] * 5


def resize_until_first_commit(url, is_append):
    def commit_and_exit(*arguments):
        commit_blobs(*arguments)
        os.kill(os.getpid(), signal.SIGKILL)

    commit_blobs, array = ZarrStore._commit_blobs, zarr.open_array(url)
    with (
        mock.patch.object(_zarr_transactions, "_BUFFER_SECONDS_MAX", 0),
        mock.patch.object(ZarrStore, "_commit_blobs", commit_blobs if IS_CONTROL else commit_and_exit),
    ):
        array.append(np.ones((5, 1))) if is_append else array.resize((1, 1))
        array.resize((1, 1))


def grow_array(path):
    array = zarr.open_array(path)
    try:
        array.resize((6, 1))
    except OSError as error:
        return errno.errorcode[error.errno]
    return array[:].tolist()


def copy_array(path, target):
    """Return whether each tool has succeeded."""
    commands = [["cp", "-r", path, target], ["tar", "-cf", "copy.tar", "-C", path, "."]]
    # The shell's pattern omits the names that start with a dot.
    commands.append(["sh", "-c", 'mkdir "$2" && cp -r "$1"/* "$2"', "sh", path, f"{target}-by-pattern"])
    names = [name for name in os.listdir(path) if name != "unfinished-zarr-resize"]
    os.mkdir(f"{target}-without-flag")
    commands.append(["cp", "-r", *(path / name for name in names), f"{target}-without-flag"])
    return [subprocess.run(command, capture_output=True, check=False).returncode == 0 for command in commands]


def check_behaviour(pool):
    with mount_container(pool, "mount") as mount:
        for zarr_format, separator, is_append in itertools.product([2, 3], "./", [False, True]):
            name = f"array-{zarr_format}-{ord(separator)}-{is_append}"
            encoding = {"name": "v2" if zarr_format == 2 else "default", "separator": separator}
            url, path, values = f"epochstore://run/{name}", mount / name, np.ones((1 if is_append else 6, 1), "u1")
            zarr.create_array(url, data=values, chunks=(2, 1), zarr_format=zarr_format, chunk_key_encoding=encoding)
            process = multiprocessing.get_context("spawn").Process(
                target=resize_until_first_commit, args=(url, is_append)
            )
            process.start()
            process.join()
            assert_equal(process.exitcode, 0 if IS_CONTROL else -signal.SIGKILL, f"exit code of the resize of {name}")
            assert_equal(zarr.open_array(path)[:].tolist(), [[1]], f"values of {name} on the mount")
            if not IS_CONTROL:
                assert_equal(grow_array(path), "EINVAL", f"growth of {name} on the mount")
                assert_equal(copy_array(path, f"failed-{name}"), [False] * 4, f"copies of {name}")
                zarr.open_array(url).resize((1, 1))
                # `tar` fails if the cached attributes of a changed directory expire while it reads that directory.
                time.sleep(DIRECTORY_CACHE_SECONDS)
            assert_equal(copy_array(path, f"copy-{name}"), [True] * 4, f"copies of {name} without outer values")
            assert_equal([grow_array(f"copy-{name}"), grow_array(path)], [EXPECTED_VALUES] * 2, f"grown {name}")
    return "no growth shows a value outside the shape"


if __name__ == "__main__":
    run_case(check_behaviour)
