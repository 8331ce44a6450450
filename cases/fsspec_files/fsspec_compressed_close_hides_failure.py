"""Closing a gzip, bzip2 or xz stream of `fsspec.open(...).open()` must raise a failed write of its file.

The compressor neither flushes nor closes the file. The control has no quota, and each file must be complete after that close.
Promise: FS1 (close makes writes durable, or reports the first failure). Kind: a quota.
"""

import contextlib

import fsspec

import epochstore
from epochstore.files import FileSystem
from support import IS_CONTROL, MIB, assert_true, make_values, run_case


def check_behaviour(pool):
    data = make_values(1, 3 * MIB).tobytes()
    for compression in ("gzip", "bz2", "xz"):
        pool.run_command("container", "create", compression, *(() if IS_CONTROL else ("--quota", "2MiB")))
        open_file = fsspec.open(f"epochstore://{compression}/a", "wb", compression=compression)
        try:
            stream = open_file.open()
            stream.write(data)
            stream.close()
        except epochstore.NoSpaceError:
            assert_true(not IS_CONTROL, f"a container without a quota has refused the {compression} file")
        else:
            assert_true(IS_CONTROL, f"the close of the {compression} stream has hidden a failed write")
            assert_true(FileSystem(compression).cat_file("a", compression=compression) == data, "wrong contents")
        finally:
            with contextlib.suppress(epochstore.NoSpaceError):
                open_file.close()
    return "each close has reported the result of the writes"


if __name__ == "__main__":
    run_case(check_behaviour)
