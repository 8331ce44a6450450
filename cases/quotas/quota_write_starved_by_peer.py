"""A write of under a quarter of an almost unused quota must succeed while two clients write 100 bytes at a time.

Promises: B6 (no rank blocks on a peer's write), LI7 (only a write beyond a quota fails, and with `NoSpace`).
Kind: plain use, no fault. CASE_CONTROL=1 leaves out the other clients.
"""

import threading
import time

import epochstore
from support import IS_CONTROL, MIB, assert_success, assert_true, make_values, run_case

QUOTA_BYTES = 192 * MIB
WRITE_BYTES = 30 * MIB
PEER_WRITE_BYTES = 100


def write_small_extents(offset, stop_event, errors):
    """Overwrite a few bytes at `offset`, which the large write does not overlap."""
    array = epochstore.connect().container("run").open_array("array")
    while not stop_event.is_set():
        try:
            array.write(offset, b"x" * PEER_WRITE_BYTES)
        except epochstore.Error as error:
            errors.append(error)


def check_behaviour(pool):
    pool.run_command("container", "create", "run", "--quota", QUOTA_BYTES)
    array = pool.open_run().open_array("array", create=True)
    data = make_values(1, WRITE_BYTES).tobytes()
    stop_event, errors = threading.Event(), []
    if not IS_CONTROL:
        for offset in (0, 32 * MIB - PEER_WRITE_BYTES):
            threading.Thread(target=write_small_extents, args=(offset, stop_event, errors), daemon=True).start()
    time.sleep(1)
    start_time = time.monotonic()
    with assert_success(f"a write of {WRITE_BYTES // MIB} MiB to an almost empty quota of {QUOTA_BYTES // MIB} MiB"):
        array.write(MIB, data)
    duration = time.monotonic() - start_time
    stop_event.set()
    assert_true(not errors, f"a small write failed with {errors[:1]}")
    assert_true(duration < 10, f"the write was pending for {duration:.1f} s")
    assert_true(array.read(MIB, WRITE_BYTES).value == data, "the array has wrong bytes")
    return f"the write took {duration:.2f} s"


if __name__ == "__main__":
    run_case(check_behaviour)
