"""While one process appends nonzero bytes to a file, a reader on another host must read no zeros below the size.

docs/use/files.md lets unsynced writes become visible in any order. Control: an fsync after each write.
Kind: consecutive blocks of one writer are committed out of order.
"""

import os
from concurrent.futures import ThreadPoolExecutor

from epochstore.files import FileSystem
from file_job_support import mount_container
from support import MIB, assert_equal, run_case

ROUND_COUNT = 40


def count_rounds_with_zeros(directory, file_system, syncs_each_write):
    def read_first_byte(file):
        while not (first_byte := file.read(1)):
            file.flush()
        return first_byte

    zero_count = 0
    for _ in range(ROUND_COUNT):
        with open(directory / "output", "wb", buffering=0) as writer, file_system.open("output") as reader:
            first_byte = ThreadPoolExecutor(1).submit(read_first_byte, reader)
            for byte_count in (4 * MIB, 100):
                writer.write(b"x" * byte_count)
                if syncs_each_write:
                    os.fsync(writer.fileno())
            writer.close()
            zero_count += first_byte.result(timeout=30) != b"x"
    return zero_count


def check_behaviour(pool):
    file_system = FileSystem(pool.open_run())
    with mount_container(pool, "host") as directory:
        assert_equal(count_rounds_with_zeros(directory, file_system, True), 0, "unexpected failure of the control")
        zero_count = count_rounds_with_zeros(directory, file_system, False)
        assert_equal(zero_count, 0, f"rounds of {ROUND_COUNT} in which the first byte read as zero")
    return "the reader sees only a prefix of the appended bytes"


if __name__ == "__main__":
    run_case(check_behaviour)
