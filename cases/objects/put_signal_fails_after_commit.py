"""A `put` that prints an error and exits with 1 must leave the old contents, or say that the outcome is unknown.

A `put` of 192 MiB gets SIGTERM a few milliseconds after the end of its input, while all servers pause for 3 s.
The control sends it before the input ends.
Promise: OB13 (a failure leaves the old contents). Kind: a termination signal during a short stall.
"""

import subprocess
import time
from pathlib import Path

from harness.process_faults import pause_servers
from support import IS_CONTROL, MIB, assert_true, run_case

INPUT_BYTES = 192 * MIB


def check_behaviour(pool):
    run, data, outcomes = pool.open_run(), bytes(INPUT_BYTES), []
    Path("old").write_bytes(b"old")
    delay_milliseconds = 20
    for _ in range(3 if IS_CONTROL else 18):
        pool.run_command("put", "run/array", "old")
        put = subprocess.Popen(
            ["epochstore", "put", "run/array", "-"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
        )
        put.stdin.write(data)
        put.stdin.flush()
        time.sleep(1.5)
        if not IS_CONTROL:
            put.stdin.close()
        time.sleep(delay_milliseconds / 1000)
        with pause_servers(pool):
            put.terminate()
            status, message = put.wait(60), put.stderr.read().decode().strip()
        time.sleep(1.5)
        size = run.open_array("array").get_size().value
        outcomes.append((round(delay_milliseconds), status, size))
        # The delay approaches the end of the commit.
        delay_milliseconds *= 1.25 if size == 3 else 0.8
        is_false_failure = status == 1 and size != 3 and "unknown" not in message and "may" not in message
        assert_true(
            not is_false_failure, f"`put` exited with 1 and {message!r}, but the array has the new {size} bytes"
        )
    return f"(delay in ms, exit status, size): {outcomes}"


if __name__ == "__main__":
    run_case(check_behaviour)
