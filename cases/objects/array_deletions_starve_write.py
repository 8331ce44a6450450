"""A write to one array must succeed while another client creates and deletes unrelated arrays in the same container.

The write has 100,000 extents of 8 bytes. The history window is 0, as it also is for every default container while a
disk is over 60% full.

Promises: B6 (no rank blocks on a peer's write), FM8 (every error has a documented cause).
Kind: plain use, no fault. CASE_CONTROL=1 creates the other arrays, but does not delete them.
"""

import itertools
import threading
import time

import epochstore
from support import IS_CONTROL, assert_success, assert_true, run_case

EXTENT_COUNT = 100_000


def replace_scratch_arrays():
    container = epochstore.connect().container("run")
    for index in itertools.count():
        container.open_array(f"scratch-{index}", create=True).write(0, b"scratch")
        if not IS_CONTROL:
            container.delete_array(f"scratch-{index}")
        time.sleep(0.2)


def check_behaviour(pool):
    pool.run_command("container", "create", "run", "--history-window", 0)
    array = pool.open_run().open_array("array", create=True)
    threading.Thread(target=replace_scratch_arrays, daemon=True).start()
    time.sleep(2)
    start_time = time.monotonic()
    with assert_success(f"a write of {EXTENT_COUNT} extents"):
        array.write_many((16 * index, b"12345678") for index in range(EXTENT_COUNT))
    duration = time.monotonic() - start_time
    assert_true(duration < 15, f"the write was pending for {duration:.1f} s")
    assert_true(array.read(16, 8).value == b"12345678", "the array has wrong bytes")
    return f"the write took {duration:.1f} s"


if __name__ == "__main__":
    run_case(check_behaviour)
