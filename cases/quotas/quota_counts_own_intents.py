"""A write that takes three quarters of an unused quota must not fail with `NoSpace` because its commit was retried.

Another client writes 100 bytes at a time for 2 s, which makes one group delay the commit. The other groups have then
logged intents for it, and the retry must not count their bytes a second time.

Promise: LI7 (only a write beyond a quota fails). Kind: plain use, no fault. CASE_CONTROL=1 leaves out the other client.
"""

import threading
import time

import epochstore
from support import IS_CONTROL, MIB, assert_success, assert_true, make_values, run_case

QUOTA_BYTES = 192 * MIB
# Six chunks, and 144 MiB with the parity of 4+2 stripes.
WRITE_BYTES = 96 * MIB - 4096
PEER_SECONDS = 2


def write_small_extents():
    array = epochstore.connect().container("run").open_array("array")
    deadline = time.monotonic() + PEER_SECONDS
    while time.monotonic() < deadline:
        array.write(WRITE_BYTES, b"x" * 100)


def check_behaviour(pool):
    pool.run_command("container", "create", "run", "--quota", QUOTA_BYTES)
    array = pool.open_run().open_array("array", create=True)
    data = make_values(1, WRITE_BYTES).tobytes()
    for _ in range(0 if IS_CONTROL else 3):
        threading.Thread(target=write_small_extents, daemon=True).start()
    time.sleep(0.3)
    with assert_success(f"a write that stores 144 MiB in an almost empty quota of {QUOTA_BYTES // MIB} MiB"):
        array.write(0, data)
    assert_true(array.read(0, WRITE_BYTES).value == data, "the array has wrong bytes")
    return f"the write succeeded, and the container stores {pool.get_container_status()['stored_bytes'] // MIB} MiB"


if __name__ == "__main__":
    run_case(check_behaviour)
