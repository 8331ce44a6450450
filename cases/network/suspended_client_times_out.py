"""A client that is suspended for longer than its timeout continues its calls in a healthy pool.

Promises: FM5. Fault: a client is paused. In the control it is not.
"""

import signal
import subprocess
import sys
import time

from support import IS_CONTROL, LocalPool, assert_equal, run_case

TIMEOUT_SECONDS, SUSPENSION_SECONDS, ROUND_COUNT = 4, 6, 3

CLIENT_SOURCE = """
import concurrent.futures, itertools, os, sys, threading
import epochstore

pool = epochstore.connect(timeout=float(sys.argv[1]))
run, other = pool.container("run"), pool.container("other")
array, has_ended, numbers = other.open_array("array", create=True), threading.Event(), itertools.count()
contents = os.urandom(1 << 20)
array.write(0, contents)


def replace_snapshot():
    name = f"snapshot-{next(numbers)}"
    try:
        other.create_snapshot(name)
    except epochstore.EpochReclaimedError:
        return
    other.delete_snapshot(name)


def write_checkpoint():
    with run.begin_checkpoint(step=next(numbers)) as checkpoint:
        checkpoint.define("field", shape=(4,), dtype="i8")[:] = 1


def repeat_call(call):
    while not has_ended.is_set():
        call()


calls = 2 * [
    lambda: array.write(0, contents),
    lambda: array.write(0, contents[:100]),
    lambda: array.read(0, len(contents)),
    replace_snapshot,
    other.list_snapshots,
] + [write_checkpoint]
with concurrent.futures.ThreadPoolExecutor(len(calls)) as executor:
    futures = [executor.submit(repeat_call, call) for call in calls]
    print(flush=True)
    sys.stdin.read()
    has_ended.set()
print("; ".join(repr(future.exception()) for future in futures if future.exception()), end="")
"""


def check_behaviour(pool: LocalPool) -> str:
    for name in "run", "other":
        pool.run_command("container", "create", name)
    command = [sys.executable, "-c", CLIENT_SOURCE, str(TIMEOUT_SECONDS)]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as client:
        client.stdout.readline()
        for _ in range(ROUND_COUNT):
            time.sleep(0.3)
            if not IS_CONTROL:
                client.send_signal(signal.SIGSTOP)
                time.sleep(SUSPENSION_SECONDS)
                client.send_signal(signal.SIGCONT)
        errors, _ = client.communicate()
    assert_equal(errors, "", "the errors of the client's calls")
    assert_equal(client.returncode, 0, "the client's exit status")
    return f"no call failed after {ROUND_COUNT} suspensions"


if __name__ == "__main__":
    run_case(check_behaviour)
