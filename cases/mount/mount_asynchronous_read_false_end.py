"""A read through AIO reports no end of file before bytes that another host has written and closed (FS14).

`pread` on the same descriptor returns the bytes immediately before. io_uring takes the same path in the kernel.
Control: the bytes are appended through the same mount.
Kind: plain use; the kernel answers from its own size, without a request.
"""

import mmap
import os

from files_support import AsynchronousIo, get_address, mount_container
from support import IS_CONTROL, assert_true, run_case

BLOCK_BYTES, BLOCK_COUNT = 4096, 20


def check_behaviour(pool):
    context, buffer, end_count = AsynchronousIo(), mmap.mmap(-1, BLOCK_BYTES), 0
    with mount_container(pool, "first") as first, mount_container(pool, "second") as second:
        (first / "data").touch()
        descriptor = os.open(first / "data", os.O_RDONLY | os.O_DIRECT)
        for offset in range(0, BLOCK_COUNT * BLOCK_BYTES, BLOCK_BYTES):
            with open((first if IS_CONTROL else second) / "data", "ab") as file:
                file.write(b"x" * BLOCK_BYTES)
            assert_true(os.preadv(descriptor, [buffer], offset) == BLOCK_BYTES, "unexpected short pread")
            end_count += context.run_request(context.READ, descriptor, get_address(buffer), BLOCK_BYTES, offset) == 0
        os.close(descriptor)
    detail = f"{end_count} of {BLOCK_COUNT} asynchronous reads returned 0 for bytes that pread had just returned"
    assert_true(end_count == 0, detail)
    return detail


if __name__ == "__main__":
    run_case(check_behaviour)
