"""A mapping, an AIO read and a copy see a write that another host has completed before them (FS6, FS14).

The other host overwrites and extends the file. The AIO read and the copy start at its former end.
Control: the same mount writes. Kind: plain use; the kernel answers from its pages and its size, without a request.
"""

import mmap
import os

from files_support import AsynchronousIo, get_address, mount_container
from support import IS_CONTROL, assert_equal, run_case

BLOCK_BYTES = 4096


def check_behaviour(pool):
    context, buffer = AsynchronousIo(), mmap.mmap(-1, BLOCK_BYTES)
    with mount_container(pool, "first") as first, mount_container(pool, "second") as second:
        target = os.open(first / "target", os.O_WRONLY | os.O_CREAT)
        stale_names = []
        for name in ("mapping", "AIO", "copy"):
            (first / name).write_bytes(b"a" * BLOCK_BYTES)
            writer = os.open((first if IS_CONTROL else second) / name, os.O_WRONLY)
            reader = os.open(first / name, os.O_RDONLY | (os.O_DIRECT if name == "AIO" else 0))
            if name == "mapping":
                with mmap.mmap(reader, 0, flags=mmap.MAP_PRIVATE, prot=mmap.PROT_READ) as mapping:
                    assert_equal(mapping[:1], b"a", "unexpected initial byte")
                    os.write(writer, b"b")
                    is_current = mapping[:1] == b"b"
            else:
                os.pwrite(writer, b"b" * BLOCK_BYTES, BLOCK_BYTES)
                if name == "AIO":
                    byte_count = context.run_request(
                        context.READ, reader, get_address(buffer), BLOCK_BYTES, BLOCK_BYTES
                    )
                else:
                    byte_count = os.copy_file_range(reader, target, BLOCK_BYTES, BLOCK_BYTES)
                is_current = byte_count == BLOCK_BYTES
            if not is_current:
                stale_names.append(name)
    assert_equal(stale_names, [], "stale reads")
    return "each read sees the write"


if __name__ == "__main__":
    run_case(check_behaviour)
