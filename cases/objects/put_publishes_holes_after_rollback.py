"""A `put` that exits with status 0 has stored its whole input, also if the container was rolled back meanwhile.

In the first round the rollback follows its snapshot after more than 1 s. In the others it follows as soon as one more
block is stored, normally within the 500 ms between two renewals of the `put`'s staging entry.
Promises OB13 (`put` is atomic at any size, and a failure leaves the old contents), OB7 and B1. A failure of the `put`
passes. Fault: none; a snapshot is created and rolled back to while `put` reads its standard input.
With CASE_CONTROL=1 the rollback is left out.
"""

import subprocess
import time

import epochstore
from support import IS_CONTROL, MIB, assert_true, run_case

BLOCK_BYTES = 64 * MIB
INPUT_BYTES = 4 * BLOCK_BYTES + MIB
ROLLBACK_DELAYS_SECONDS = [1, 0, 0, 0, 0, 0]


def send_bytes(process, byte_count):
    process.stdin.write(b"\x01" * byte_count)
    process.stdin.flush()


def wait_for_blocks(pool, name, block_count):
    deadline = time.monotonic() + 20
    while pool.get_container_status(name)["live_bytes"] < block_count * BLOCK_BYTES and time.monotonic() < deadline:
        pass


def run_round(pool, name, delay_seconds):
    """Return the seconds from the snapshot to the rollback, and a description of the violation or None."""
    container = pool.open_run(name)
    container.open_array("data", create=True).write(0, b"previous")
    process = subprocess.Popen(
        ["epochstore", "put", f"{name}/data", "-"], stdin=subprocess.PIPE, stdout=subprocess.PIPE
    )
    # `put` writes a block only once it is complete, so the last byte starts the write of the fourth.
    send_bytes(process, 4 * BLOCK_BYTES - 1)
    wait_for_blocks(pool, name, 3)
    start_time = time.monotonic()
    container.create_snapshot("during")
    send_bytes(process, 1)
    wait_for_blocks(pool, name, 4)
    time.sleep(delay_seconds)
    if not IS_CONTROL:
        container.roll_back("during")
    interval_seconds = round(time.monotonic() - start_time, 2)
    process.communicate(b"\x01" * MIB)

    data = container.open_array("data").read().value
    epochstore.connect().delete_container(name)
    assert_true(process.returncode == 0 or not IS_CONTROL, "unexpected failure of `put` without a rollback")
    if process.returncode != 0:
        is_unchanged = data == b"previous"
        return interval_seconds, None if is_unchanged else f"`put` failed, but the array has {len(data)} other bytes"
    is_complete = len(data) == data.count(1) == INPUT_BYTES
    return interval_seconds, None if is_complete else (
        f"`put` exited with status 0, but {INPUT_BYTES - data.count(1)} of {INPUT_BYTES} bytes are missing; "
        f"the array has size {len(data)}, and zeros from offset {data.find(0)}"
    )


def check_behaviour(pool):
    results = [run_round(pool, f"run-{index}", delay) for index, delay in enumerate(ROLLBACK_DELAYS_SECONDS)]
    violations = [(seconds, violation) for seconds, violation in results if violation]
    if violations:
        intervals = [seconds for seconds, _ in violations]
        assert_true(False, f"with {intervals} s from the snapshot to the rollback: {violations[0][1]}")
    return f"each `put` stored its whole input or nothing, with intervals of {[seconds for seconds, _ in results]} s"


if __name__ == "__main__":
    run_case(check_behaviour)
