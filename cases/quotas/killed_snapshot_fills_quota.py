"""A client that is killed while it creates a snapshot must not make another job's checkpoints fail.

A run keeps one checkpoint, and its quota holds 2.5. A job writes four checkpoints after the kill.
Promises: LI5 (`NoSpace` is retried up to the timeout while space is being freed), LI3, FM5, B6.
Fault: clients are killed. With CASE_CONTROL=1 they list snapshots instead of creating them.
"""

import subprocess
import sys
import time

from support import IS_CONTROL, MIB, assert_success, run_case, write_checkpoint

CHECKPOINT_BYTES = 16 * MIB

# One interrupted creation suffices. Several threads and five kills make that almost certain.
CLIENT_SOURCE = """
import itertools, sys, threading
import epochstore

run, numbers = epochstore.connect().container("run"), itertools.count()


def send_requests():
    while True:
        run.list_snapshots() if sys.argv[1] == "True" else run.create_snapshot(f"analysis-{next(numbers)}")


for _ in range(16):
    threading.Thread(target=send_requests).start()
print(flush=True)
"""


def check_behaviour(pool):
    # 4+2 stores 1.5 bytes per byte.
    pool.run_command("container", "create", "run", "--quota", int(2.5 * 1.5 * CHECKPOINT_BYTES))
    run = pool.open_run()
    for _ in range(5):
        client = subprocess.Popen([sys.executable, "-c", CLIENT_SOURCE, str(IS_CONTROL)], stdout=subprocess.PIPE)
        client.stdout.readline()
        time.sleep(0.1)
        client.kill()
    time.sleep(0.5)
    for snapshot in run.list_snapshots():
        run.delete_snapshot(snapshot.name)
    run.set_retention(1)
    for step in range(4):
        with assert_success(f"step {step}, with one retained checkpoint and a quota for 2.5,"):
            write_checkpoint(run, step, CHECKPOINT_BYTES)
    return "all checkpoints committed"


if __name__ == "__main__":
    run_case(check_behaviour)
