"""A client that is paused while a failover interrupts its commits must get their results when it continues.

Expected: all 48 concurrent puts succeed after the pause.
Promises: FM1, OB12.
Fault: one server is killed, and the client is stopped for 130 s. The control stops the client for 5 s.
"""

import signal
import subprocess
import sys
import time

from support import IS_CONTROL, assert_true, run_case

CLIENT_SOURCE = """
import sys
from concurrent.futures import ThreadPoolExecutor

import epochstore

target = epochstore.connect().container("run").open_object(1)


def put_value(index):
    try:
        target.put(str(index), "value", b"data")
    except epochstore.Error as error:
        return f"{type(error).__name__}: {error}"


with ThreadPoolExecutor(48) as executor:
    list(executor.map(put_value, range(48)))
    print("ready", flush=True)
    sys.stdin.readline()
    print(*filter(None, executor.map(put_value, range(48))), sep="\\n")
"""


def check_behaviour(pool):
    target = pool.open_run().open_object(2)
    client = subprocess.Popen(
        [sys.executable, "-c", CLIENT_SOURCE], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    )
    client.stdout.readline()
    pool.signal_server(5, signal.SIGSTOP)
    print(file=client.stdin, flush=True)
    time.sleep(0.4)
    client.send_signal(signal.SIGSTOP)
    pool.kill_server(5)
    deadline = time.monotonic() + (5 if IS_CONTROL else 130)
    while time.monotonic() < deadline:
        for index in range(200):
            target.put(str(index), "value", b"data")
        time.sleep(3)
    client.send_signal(signal.SIGCONT)
    errors = client.communicate()[0].strip().splitlines()
    assert_true(not errors, f"{len(errors)} of 48 puts failed: {errors[:1]}")
    return "48 puts succeeded"


if __name__ == "__main__":
    run_case(check_behaviour)
