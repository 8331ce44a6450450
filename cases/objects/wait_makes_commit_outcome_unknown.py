"""`epochstore wait` must not fail the commits of a client that is paused for a few seconds during a failover.

Expected: all 96 concurrent puts succeed when the client continues.
Promises: FM1, OB12; docs/use/guarantees.md excepts only a pause of over 60 s; docs/operations/aggregation.md (a write that is
uncommitted during `wait` stores its data again).
Fault: one server is killed, and the client is stopped until `wait` returns (about 10 s). The control stops the client
for 20 s, without `wait`.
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


def put_value(index, byte_count=4):
    try:
        target.put(str(index), "value", bytes(byte_count))
    except epochstore.Error as error:
        return f"{type(error).__name__}: {error}"


with ThreadPoolExecutor(96) as executor:
    list(executor.map(put_value, range(96)))
    print("ready", flush=True)
    sys.stdin.readline()
    # The small puts have unanswered commits, and the large ones uncommitted fragments.
    print(*filter(None, executor.map(put_value, range(96, 192), [4, 4, 65536] * 32)), sep="\\n")
"""


def check_behaviour(pool):
    pool.open_run()
    client = subprocess.Popen(
        [sys.executable, "-c", CLIENT_SOURCE], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    )
    client.stdout.readline()
    pool.signal_server(5, signal.SIGSTOP)
    print(file=client.stdin, flush=True)
    time.sleep(0.4)
    client.send_signal(signal.SIGSTOP)
    start_time = time.monotonic()
    try:
        pool.kill_server(5)
        if IS_CONTROL:
            time.sleep(20)
        else:
            pool.run_command("wait", "--timeout", 100)
    finally:
        client.send_signal(signal.SIGCONT)
    pause_seconds = time.monotonic() - start_time
    errors = client.communicate()[0].strip().splitlines()
    assert_true(not errors, f"{len(errors)} of 96 puts failed after a pause of {pause_seconds:.0f} s: {errors[:1]}")
    return f"96 puts succeeded after a pause of {pause_seconds:.0f} s"


if __name__ == "__main__":
    run_case(check_behaviour, cluster_arguments=("--groups", 6))
