"""Closing a gzip stream or a zip member hides a failed write of the file or the archive's directory, as on a local file.

In the pool the process must then exit with a failure. The control also closes the enclosing object, which must raise.
Promise: FS1 (close makes writes durable, or reports the first failure). Kind: a quota, and `RLIMIT_FSIZE` locally.
"""

import os
import subprocess
import sys

from support import IS_CONTROL, MIB, assert_equal, assert_true, run_case

PROGRAM = """
import os, resource, sys, fsspec, epochstore.files
url, archive_format, byte_count, is_control = sys.argv[1:]
if archive_format == "gzip":
    owner = open_file = fsspec.open(url, "wb", compression="gzip")
else:
    open_file = fsspec.open(f"zip://member::{url}", "wb", zip={"mode": "w"})
    owner = open_file.fs
file = open_file.open()
if url.startswith("file:"):
    # This admits a zip member with its header, but not the directory of the archive.
    resource.setrlimit(resource.RLIMIT_FSIZE, (int(byte_count) + 60 if archive_format == "zip" else 0,) * 2)
file.write(os.urandom(int(byte_count)))
file.close()
if archive_format == "zip":
    # With these entries, only the directory exceeds the quota.
    owner.zip.filelist[0].comment = bytes(65535)
    owner.zip.filelist *= 48
if is_control == "True":
    owner.close()
print("closed")
"""


def check_behaviour(pool):
    for archive_format in ("gzip", "zip"):
        pool.run_command("container", "create", archive_format, "--quota", "2MiB")
        for url in (f"file://{os.path.abspath(archive_format)}", f"epochstore://{archive_format}/a"):
            byte_count = 3 * MIB if url.startswith("epochstore://gzip") else 100
            command = [sys.executable, "-c", PROGRAM, url, archive_format, str(byte_count), str(IS_CONTROL)]
            result = subprocess.run(command, capture_output=True, text=True, check=False)
            assert_equal(result.stdout, "" if IS_CONTROL else "closed\n", f"output for {url} ({result.stderr})")
            if url.startswith("epochstore:"):
                assert_true(result.returncode != 0, f"exit status 0 after a lost write to {url}")
                assert_true("NoSpaceError" in result.stderr, f"stderr={result.stderr!r} lacks the failure")
            else:
                assert_true(os.path.getsize(archive_format) in (0, 160), f"{url} is not truncated")
    return "the pool and the local file behave alike"


if __name__ == "__main__":
    run_case(check_behaviour)
