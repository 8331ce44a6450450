"""If fstat shows that a file has grown, a read at its former end must not report the end of the file.

Another host extends the file with a hole, as one rank of a shared file does. Control: it appends without a hole.
Kind: a cached size has no expiry.
"""

import os

from file_job_support import mount_container
from support import MIB, assert_equal, assert_true, run_case, wait_until


def check_growth(writer_path, reader_path, offset, label):
    writer_path.write_bytes(b"a" * 100)
    with open(reader_path, "rb", buffering=0) as file:
        file.read()
        with open(writer_path, "r+b") as output:
            os.pwrite(output.fileno(), b"b" * 100, offset)
        has_grown = wait_until(lambda: os.fstat(file.fileno()).st_size == offset + 100, timeout_seconds=10)
        assert_true(has_grown, "unexpected size from fstat")
        assert_equal(len(file.read()), offset, f"{label}: bytes from offset 100 after fstat returned {offset + 100}")


def check_behaviour(pool):
    with mount_container(pool, "writer") as writer, mount_container(pool, "reader") as reader:
        check_growth(writer / "dense", reader / "dense", 100, "unexpected failure of the control")
        check_growth(writer / "sparse", reader / "sparse", 8 * MIB, "file with a hole")
    return "reads agree with fstat"


if __name__ == "__main__":
    run_case(check_behaviour)
