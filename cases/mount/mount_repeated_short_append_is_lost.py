"""An append is stored, also if it has the same arguments as a previous one that returned a short count (FS13).

The buffer is a mapping whose file is shortened during the first call. The thread refills it, seeks, and appends again.
Control: no seek. Kind: plain use; the servers pause only to order the truncation after the mount's copy of the buffer.
"""

import mmap
import os
import time
from concurrent.futures import ThreadPoolExecutor

from files_support import mount_container
from harness.process_faults import pause_servers
from support import IS_CONTROL, MIB, assert_equal, assert_true, run_case


def check_behaviour(pool):
    expected = os.urandom(8 * MIB)
    with (
        mount_container(pool, "first") as mount,
        open(mount / "log", "ab", buffering=0) as file,
        open("source", "w+b", buffering=0) as source,
        ThreadPoolExecutor(1) as executor,
    ):
        source.write(bytes(len(expected)))
        buffer = mmap.mmap(source.fileno(), 0, prot=mmap.PROT_READ)
        with pause_servers(pool):
            short_append = executor.submit(file.write, buffer)
            time.sleep(0.8)
            source.truncate(2 * MIB)
        byte_count = short_append.result()
        os.pwrite(source.fileno(), expected, 0)
        if not IS_CONTROL:
            file.seek(0)
        assert_equal(executor.submit(file.write, buffer).result(), len(expected), "result of the second append")
        assert_true((mount / "log").read_bytes().endswith(expected), "the log does not end with the second append")
    return f"the append after one with byte_count={byte_count} is stored"


if __name__ == "__main__":
    run_case(check_behaviour)
