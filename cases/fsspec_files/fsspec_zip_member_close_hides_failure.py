"""Closing a zip member must raise the failure of its writes, as on a local file. In the control the member fits the quota.

Promise: FS1 (close makes writes durable, or reports the first failure). Kind: a quota.
"""

import contextlib
import os
import zipfile

import fsspec

import epochstore.files
from support import IS_CONTROL, MIB, assert_equal, capture_refusal, run_case


def write_member(archive):
    with archive.open("member", "wb") as file:
        file.write(os.urandom(100 if IS_CONTROL else 3 * MIB))


def check_behaviour(pool):
    for mode in "wa":
        pool.run_command("container", "create", mode, "--quota", "2MiB")
        with epochstore.files.FileSystem(mode).open("a.zip", "wb") as file, zipfile.ZipFile(file, "w") as initial:
            initial.writestr("first", b"")
        archive = fsspec.filesystem("zip", fo=f"epochstore://{mode}/a.zip", mode=mode)
        error = capture_refusal(lambda archive=archive: write_member(archive), epochstore.NoSpaceError)
        with contextlib.suppress(epochstore.NoSpaceError), archive.fo:
            archive.close()
        assert_equal(error is None, IS_CONTROL, f"success of the member's close with mode={mode!r}")
    return "the failures were raised"


if __name__ == "__main__":
    run_case(check_behaviour)
