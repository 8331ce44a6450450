"""A `write` is one atomic commit, also if it continues an earlier AIO write of the same thread (FS13).

A program writes a header through AIO, and then blocks of 8 MiB with `write`. Another host polls the size, which must never
be inside a block. Control: the header is written with `pwrite`.
Kind: plain use; the mount takes the later calls for further requests of the AIO write.
"""

import os

from files_support import PROCESSES, AsynchronousIo, get_address, mount_container, run_in_background
from support import IS_CONTROL, MIB, assert_true, run_case

HEADER_BYTES, BLOCK_BYTES = 4096, 8 * MIB


def poll_size(stop_event, path, results):
    sizes = set()
    while not stop_event.is_set():
        sizes.add(os.stat(path).st_size)
    results.put(sizes)


def check_behaviour(pool):
    header, block, results = bytearray(HEADER_BYTES), b"x" * BLOCK_BYTES, PROCESSES.Queue()
    with mount_container(pool, "first") as first, mount_container(pool, "second") as second:
        descriptor, context = os.open(first / "data", os.O_WRONLY | os.O_CREAT), AsynchronousIo()
        if IS_CONTROL:
            os.pwrite(descriptor, header, 0)
        else:
            result = context.run_request(context.WRITE, descriptor, get_address(header), HEADER_BYTES, 0)
            assert_true(result == HEADER_BYTES, f"unexpected result {result} of the AIO write")
        os.lseek(descriptor, HEADER_BYTES, os.SEEK_SET)
        with run_in_background(poll_size, [(second / "data", results)]):
            for _ in range(4):
                os.write(descriptor, block)
        os.close(descriptor)
    torn_sizes = [size for size in results.get() if size % BLOCK_BYTES != HEADER_BYTES]
    detail = f"another host saw {len(torn_sizes)} sizes inside one of 4 write calls"
    assert_true(not torn_sizes, detail)
    return detail


if __name__ == "__main__":
    run_case(check_behaviour)
