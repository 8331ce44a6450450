"""Overwritten elements of a string variable must give their space back, as those of other types do.

One handle puts and flushes the same 8 MiB variable 12 times. The checkpoint must store at most three versions of it.
Promise: CK21. Kind: plain use, no fault; a leak. The control stores the same texts as fixed-length bytes.
"""

import numpy

from support import IS_CONTROL, MIB, assert_equal, assert_true, run_case

TEXT_COUNT, TEXT_BYTES, PUT_COUNT = 8192, 1024, 12
PARITY_FACTOR = 1.5


def check_behaviour(pool):
    run = pool.open_run()
    dtype = f"S{TEXT_BYTES}" if IS_CONTROL else str
    with run.begin_checkpoint(1) as checkpoint:
        variable = checkpoint.define("labels", TEXT_COUNT, dtype)
        for version in range(PUT_COUNT):
            texts = numpy.array([f"{version} {index}".ljust(TEXT_BYTES, ".") for index in range(TEXT_COUNT)], dtype)
            variable[:] = texts
            checkpoint.flush()
    with run.open_checkpoint() as checkpoint:
        assert_equal(checkpoint["labels"][:].tolist(), texts.tolist(), "the texts")
    pool.run_command("wait", "--timeout", 120)
    version_count = pool.get_container_status()["stored_bytes"] / PARITY_FACTOR / (TEXT_COUNT * TEXT_BYTES)
    description = (
        f"the checkpoint stores {version_count:.1f} versions of a variable of {TEXT_COUNT * TEXT_BYTES // MIB} MiB"
    )
    assert_true(version_count <= 3, description)
    return description


if __name__ == "__main__":
    run_case(check_behaviour)
