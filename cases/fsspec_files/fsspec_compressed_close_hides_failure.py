"""`close` of `fsspec.open(URL, "wb", compression="gzip").open()` must raise if a quota has refused the file's writes.

The control has no compression.
Promise: FS1 (close makes writes durable, or reports the first failure). Kind: ordinary fault.
"""

import os

import fsspec

import epochstore.files
from support import IS_CONTROL, MIB, assert_true, capture_refusal, run_case


def write_file():
    file = fsspec.open("epochstore://run/output", "wb", compression=None if IS_CONTROL else "gzip").open()
    file.write(os.urandom(3 * MIB))
    file.close()


def check_behaviour(pool):
    pool.run_command("container", "create", "run", "--quota", "2MiB")
    error = capture_refusal(write_file, epochstore.NoSpaceError)
    size = epochstore.files.FileSystem("run").size("output")
    assert_true(error is not None, f"write and close succeeded, but the file has {size} bytes")
    return "the failure was raised"


if __name__ == "__main__":
    run_case(check_behaviour)
