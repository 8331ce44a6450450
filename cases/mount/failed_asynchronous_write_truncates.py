"""A failed AIO write does not erase the bytes that another host has written and closed (FS4).

The write fails with EFAULT inside the kernel, so the mount receives only the kernel's truncation to its stale size.
Control: the same buffer is passed to `pwrite`.
Kind: bad input on one host.
"""

import ctypes
import errno
import mmap
import os

from files_support import AsynchronousIo, get_address, mount_container
from support import IS_CONTROL, assert_equal, run_case


def check_behaviour(pool):
    context, buffer = AsynchronousIo(), mmap.mmap(-1, 4096)
    address = get_address(buffer)
    context.libc.mprotect(ctypes.c_void_p(address), 4096, 0)
    with mount_container(pool, "first") as first, mount_container(pool, "second") as second:
        for _ in range(3):
            (first / "data").write_bytes(b"a" * 4096)
            descriptor = os.open(first / "data", os.O_WRONLY | os.O_DIRECT)
            with open(second / "data", "ab") as file:
                file.write(b"b" * 4096)
            if IS_CONTROL:
                context.libc.pwrite(descriptor, ctypes.c_void_p(address), 4096, ctypes.c_long(1 << 20))
                result = -ctypes.get_errno()
            else:
                result = context.run_request(context.WRITE, descriptor, address, 4096, 1 << 20)
            os.close(descriptor)
            assert_equal(result, -errno.EFAULT, "unexpected result of the write")
            assert_equal((second / "data").read_bytes().count(b"b"), 4096, "count of the other host's bytes")
    return "the other host's bytes remain"


if __name__ == "__main__":
    run_case(check_behaviour)
