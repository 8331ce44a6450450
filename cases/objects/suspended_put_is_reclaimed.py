"""A `put` that is suspended for a few seconds must not be taken for a dead one.

Expected: the suspended `put` succeeds when it continues, although another `put` of the same array ran meanwhile.
Promises: OB13, OB14 (only one that is suspended for 10 minutes fails).
Fault: SIGSTOP of a client for about 6 s. The control does not stop it.
"""

import signal
import subprocess
import time

from support import IS_CONTROL, MIB, assert_true, run_case


def check_behaviour(pool):
    pool.run_command("container", "create", "run")
    put = subprocess.Popen(["epochstore", "put", "run/data", "-"], stdin=subprocess.PIPE, stderr=subprocess.PIPE)
    put.stdin.write(bytes(200 * MIB))
    time.sleep(2)
    if not IS_CONTROL:
        put.send_signal(signal.SIGSTOP)
    pool.run_command("put", "run/data", __file__)
    put.send_signal(signal.SIGCONT)
    message = put.communicate()[1].decode()
    assert_true(put.returncode == 0, f"the suspended put failed: {message}")
    return "both puts succeeded"


if __name__ == "__main__":
    run_case(check_behaviour)
