"""A zip archive must be readable once its only member is closed. fsspec writes its directory later, also in a local file.

The control also closes the archive's file system.
Promise: FS1 (close makes writes durable, or reports the first failure). Kind: plain use.
"""

import os
import zipfile

import fsspec

import epochstore.files  # noqa: F401
from support import IS_CONTROL, assert_true, run_case


def is_readable_after_close(url):
    open_file = fsspec.open(f"zip://member::{url}", "wb", zip={"mode": "w"})
    with open_file.open() as member:
        member.write(b"contents")
    if IS_CONTROL:
        open_file.fs.close()
    with fsspec.open(url) as archive:
        is_readable = zipfile.is_zipfile(archive)
    open_file.fs.close()
    return is_readable


def check_behaviour(pool):
    pool.open_run()
    is_stored, is_stored_locally = map(is_readable_after_close, ["epochstore://run/a", f"file://{os.getcwd()}/a"])
    assert_true(is_stored, f"the archive has no directory; the local one has one: {is_stored_locally}")
    return "the archive is readable"


if __name__ == "__main__":
    run_case(check_behaviour)
