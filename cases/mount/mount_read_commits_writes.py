"""Small writes that alternate with reads of other bytes must take at most twice as long as the same calls in two phases.

Serial HDF5 alternates in this way when it updates small chunks. Control: a second measurement in two phases.
Kind: a read waits for the commit of queued writes that it does not overlap.
"""

import os
import time

from file_job_support import mount_container
from support import assert_true, run_case

IS_EXCLUSIVE = True
CALL_COUNT = 500


def measure_seconds(path, calls):
    path.write_bytes(b"h" * 4096)
    start_time = time.monotonic()
    with open(path, "a+b", buffering=0) as file:
        for call in calls:
            file.write(b"x" * 400) if call == "w" else os.pread(file.fileno(), 400, 0)
    return time.monotonic() - start_time


def check_behaviour(pool):
    phases, alternation = "r" * CALL_COUNT + "w" * CALL_COUNT, "rw" * CALL_COUNT
    with mount_container(pool, "host") as directory:
        rounds = [
            [measure_seconds(directory / "file", calls) for calls in (phases, phases, alternation)] for _ in range(3)
        ]
    phase_seconds, control_seconds, alternation_seconds = map(min, zip(*rounds))
    assert_true(control_seconds <= 2 * phase_seconds, "unexpected failure of the control")
    detail = f"{CALL_COUNT} reads and writes take {alternation_seconds:.2f} s alternating and {phase_seconds:.2f} s in phases"
    assert_true(alternation_seconds <= 2 * phase_seconds, detail)
    return detail


if __name__ == "__main__":
    run_case(check_behaviour)
