"""An AIO write at an offset that is not the kernel's end of the file succeeds (FS20, FS4).

One host has run `stat` on a file of 8 KiB. Another rewrites it with 4 KiB, and closes it. After 3 s the
first opens and syncs it, and writes at 8 KiB through AIO, with up to three attempts. Control: there was no earlier `stat`.
Kind: plain use; every size that the mount has ever reported counts as a possible end of the file.
"""

import errno
import os
import time

from files_support import AsynchronousIo, get_address, mount_container
from support import IS_CONTROL, assert_true, run_case


def check_behaviour(pool):
    context, block = AsynchronousIo(), bytearray(b"x" * 4096)
    with mount_container(pool, "first") as first, mount_container(pool, "second") as second:
        (second / "data").write_bytes(bytes(8192))
        if not IS_CONTROL:
            (first / "data").stat()
        with open(second / "data", "wb") as file:
            file.truncate(4096)
        results = []
        for _ in range(3):
            time.sleep(3)
            descriptor = os.open(first / "data", os.O_WRONLY)
            os.fsync(descriptor)
            assert_true(os.lseek(descriptor, 0, os.SEEK_END) == 4096, "unexpected size in the kernel")
            results.append(context.run_request(context.WRITE, descriptor, get_address(block), len(block), 8192))
            os.close(descriptor)
            if results[-1] == len(block):
                break
    names = [errno.errorcode.get(-result, result) for result in results]
    assert_true(results == [len(block)], f"results of a write at offset=8192 in a file of 4096 bytes: {names}")
    return "the write succeeds"


if __name__ == "__main__":
    run_case(check_behaviour)
