"""A client that connects while the whole pool restarts must wait for it, within its timeout.

Expected: a `put` that starts 3 s before the servers do succeeds.
Promises: OB12, FM4.
Fault: a restart of all servers. The control starts the `put` after the servers.
"""

import subprocess
import time

from support import IS_CONTROL, assert_true, run_case


def check_behaviour(pool):
    pool.run_command("container", "create", "run")
    pool.stop_servers()
    if IS_CONTROL:
        pool.start_servers()
    put = subprocess.Popen(["epochstore", "put", "run/data", __file__], stderr=subprocess.PIPE, text=True)
    time.sleep(3)
    pool.start_servers()
    message = put.communicate()[1]
    assert_true(put.returncode == 0, f"put failed during an outage of 3 s (timeout=30 s): {message}")
    return "put succeeded"


if __name__ == "__main__":
    run_case(check_behaviour)
