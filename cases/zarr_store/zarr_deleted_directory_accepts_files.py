"""A process with an open directory of a deleted Zarr group must not add a file to it, nor move an array out of it.

Freeing the tree would destroy that file, and may already have destroyed chunks of that array.
Promise: FS1. Kind: a deletion that stops after its first commit. In the control it finishes.
"""

import asyncio
import contextlib
import errno
import os
from unittest import mock

import numpy
import zarr

from files_support import mount_container
from support import IS_CONTROL, assert_equal, run_case


def is_refused(call):
    try:
        call()
    except OSError as error:
        return error.errno in (errno.ENOENT, errno.ESTALE)
    return False


def list_accepted_calls(mount, descriptor):
    calls = {
        "create": lambda: os.close(os.open("new-file", os.O_CREAT | os.O_WRONLY, dir_fd=descriptor)),
        "mkdir": lambda: os.mkdir("new-directory", dir_fd=descriptor),
        "move a file in": lambda: os.rename(mount / "results/file", "file", dst_dir_fd=descriptor),
        "move a directory in": lambda: os.rename(mount / "results", "results", dst_dir_fd=descriptor),
        "move a directory out": lambda: os.rename("a", mount / "moved", src_dir_fd=descriptor),
    }
    return [name for name, call in calls.items() if not is_refused(call)]


def check_behaviour(pool):
    with mount_container(pool, "mount") as mount, contextlib.ExitStack() as stack:
        group = zarr.create_group("epochstore://run/data.zarr")
        group.create_array("a/a/a/a", data=numpy.ones(4), chunks=(1,))
        (mount / "results").mkdir()
        (mount / "results/file").write_bytes(b"result")
        descriptors = {path: os.open(mount / "data.zarr" / path, os.O_RDONLY) for path in ("a/a/a", "a/a", "a")}
        for descriptor in descriptors.values():
            stack.callback(os.close, descriptor)
        with contextlib.nullcontext() if IS_CONTROL else mock.patch.object(group.store, "_free_deleted_keys"):
            asyncio.run(group.store.delete_dir("a"))
        for path, descriptor in descriptors.items():
            assert_equal(list_accepted_calls(mount, descriptor), [], f"accepted calls in the deleted path={path!r}")
        asyncio.run(group.store.delete_dir("a"))
        assert_equal((mount / "results/file").read_bytes(), b"result", "the file outside the freed tree")
    return "the deleted directories refuse all calls"


if __name__ == "__main__":
    run_case(check_behaviour)
