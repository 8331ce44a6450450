"""A `put` that is suspended for 45 s during its writes must continue, also if another array is deleted meanwhile.

All servers are healthy. The control leaves the deletion out.
Promises: OB14 (only a `put` that is suspended for 10 minutes fails), OB12, FM5. Kind: one ordinary fault, a suspended client.
"""

import signal
import subprocess
import time

from support import IS_CONTROL, MIB, assert_true, run_case

SUSPENSION_SECONDS = 45


def check_behaviour(pool):
    pool.open_run().open_array("log", create=True).write(0, b"old")
    put = subprocess.Popen(
        ["epochstore", "put", "run/array", "-"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE
    )
    # The writes start once three blocks have been read.
    put.stdin.write(bytes(192 * MIB))
    put.stdin.flush()
    time.sleep(0.08)
    put.send_signal(signal.SIGSTOP)
    if not IS_CONTROL:
        pool.run_command("array", "delete", "run/log")
    time.sleep(SUSPENSION_SECONDS)
    put.send_signal(signal.SIGCONT)
    message = put.communicate(timeout=100)[1].decode().strip()
    assert_true(put.returncode == 0, f"the resumed `put` has exit status {put.returncode}: {message}")
    return "the resumed `put` has succeeded"


if __name__ == "__main__":
    run_case(check_behaviour)
