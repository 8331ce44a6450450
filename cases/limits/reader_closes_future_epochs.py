"""A read-only credential must not move the epochs of another container into the future.

The reader passes an epoch 300 days ahead to `Session::observe_epoch`, and lists its own container at that epoch.
Expected: a file that another team writes afterwards has a modification time within an hour of the clock, and that
team's read 200 days ahead gets `EpochInFuture`.
Promises: OB4, SE2, SE3.
Fault: none. The control lists at the current time.
"""

import time

import fsspec

import epochstore
from access_support import create_team, link_rust_program, open_team_container
from support import IS_CONTROL, assert_true, capture_refusal, run_case, run_process

TIMEOUT_SECONDS = 900
DAY_SECONDS = 86400


def check_behaviour(pool):
    program = link_rust_program("future_epoch")
    pool.run_command("container", "create", "own")
    other = open_team_container(create_team(pool, "other"))
    array = other.open_array("bytes", create=True)
    epoch_per_second = 250_000 << 14
    future_epoch = array.write(0, b"data") + 200 * DAY_SECONDS * epoch_per_second
    reader_path = pool.create_credential("own", "--read-only")
    run_process(program, reader_path, 0 if IS_CONTROL else 300 * DAY_SECONDS, check=True)
    refusal = capture_refusal(lambda: array.read(0, 4, epoch=future_epoch), epochstore.EpochInFutureError)
    file_system = fsspec.filesystem("epochstore", container=other)
    file_system.pipe("/output", b"data")
    lead_days = (file_system.info("/output")["mtime"] - time.time()) / DAY_SECONDS
    assert_true(
        abs(lead_days) < 1 / 24 and refusal,
        f"the other team's new file is dated {lead_days:.0f} days ahead; the refusal of its future read is {refusal!r}",
    )
    return "the other team's epochs follow the clock"


if __name__ == "__main__":
    run_case(check_behaviour)
