"""A write must store only the bytes that its count reports, also if its buffer becomes unreadable during the call.

The pool is paused, so the call waits for its commit. Another thread then removes the access to the buffer's second half.
Control: the buffer stays readable. Promise: FS13. Kind: a program that changes a buffer which is in use.
"""

import ctypes
import mmap
import os
import time
from concurrent.futures import ThreadPoolExecutor

from files_support import mount_container
from harness.process_faults import pause_servers
from support import IS_CONTROL, MIB, assert_equal, run_case

HALF_BYTES = 2 * MIB
PROT_NONE = 0


def check_behaviour(pool):
    buffer = mmap.mmap(-1, 2 * HALF_BYTES)
    buffer.write(os.urandom(2 * HALF_BYTES))
    second_half = ctypes.c_void_p(ctypes.addressof(ctypes.c_char.from_buffer(buffer)) + HALF_BYTES)
    with mount_container(pool, "host") as host, open(host / "log", "ab", 0) as file, ThreadPoolExecutor(1) as executor:
        with pause_servers(pool):
            write = executor.submit(file.write, buffer)
            time.sleep(1)
            if not IS_CONTROL:
                result = ctypes.CDLL(None).mprotect(second_half, ctypes.c_size_t(HALF_BYTES), PROT_NONE)
                assert_equal(result, 0, "the result of mprotect")
        byte_count = write.result()
        assert_equal((host / "log").stat().st_size, byte_count, "the size after a write with this count")
    return "the size equals the count"


if __name__ == "__main__":
    run_case(check_behaviour)
