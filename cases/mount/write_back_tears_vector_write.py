"""With `--write-back`, another host must not see a part of a `writev` of 1,024 short buffers.

The kernel sends one request per 256 buffers, and a block of the queue can end between two. Control: the same bytes in one
buffer. Promise: FS24. Kind: plain use.
"""

import os

from files_support import mount_container
from support import IS_CONTROL, MIB, assert_equal, run_case, wait_until

BUFFER_COUNT, BUFFER_BYTES = 1024, 16
# The queue's first block of 4 MiB ends in the middle of the call.
PREFIX_BYTES = 4 * MIB - BUFFER_COUNT * BUFFER_BYTES // 2


def check_behaviour(pool):
    buffers = [os.urandom(BUFFER_BYTES) for _ in range(BUFFER_COUNT)]
    with (
        mount_container(pool, "writing", "--write-back") as writing_host,
        mount_container(pool, "reading") as other_host,
    ):
        for index in range(3):
            with open(writing_host / f"file-{index}", "wb", 0) as file:
                file.write(os.urandom(PREFIX_BYTES))
                end = PREFIX_BYTES + os.writev(file.fileno(), [b"".join(buffers)] if IS_CONTROL else buffers)
                sizes = set()

                def is_complete(path=other_host / f"file-{index}", sizes=sizes, end=end):
                    sizes.add(path.stat().st_size)
                    return end in sizes

                wait_until(is_complete, 10)
                assert_equal([size for size in sizes if PREFIX_BYTES < size < end], [], "sizes inside the writev")
    return "no size is inside the call"


if __name__ == "__main__":
    run_case(check_behaviour, needs_mount_namespace=True)
