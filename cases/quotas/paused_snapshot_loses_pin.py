"""A client that loses its provisional pin while it is paused must get an error or a whole snapshot, never reclaimed data.

The client is paused inside `create_snapshot`, while overwrites need more than the quota and so release its pins.
Promises: FM5, LI5. Fault: a client is paused.
"""

import signal
import subprocess
import sys

from support import MIB, LocalPool, assert_equal, assert_true, make_values, run_case

ARRAY_BYTES = 8 * MIB
OVERWRITE_COUNT = 6
ROUND_COUNT = 3

# With this many threads, some are almost certainly between the choice of the epoch and its record.
CLIENT_SOURCE = """
import concurrent.futures, itertools, sys, threading
import epochstore

run, numbers, has_started, has_ended = epochstore.connect().container("run"), itertools.count(), threading.Event(), threading.Event()


def create_snapshots():
    while not has_ended.is_set():
        run.create_snapshot(f"analysis-{next(numbers)}")
        has_started.set()


with concurrent.futures.ThreadPoolExecutor(16) as executor:
    futures = [executor.submit(create_snapshots) for _ in range(16)]
    has_started.wait()
    print(flush=True)
    sys.stdin.read()
    has_ended.set()
for future in futures:
    assert isinstance(future.exception(), epochstore.EpochReclaimedError | None), future.exception()
"""


def delete_snapshots(run) -> None:
    for snapshot in run.list_snapshots():
        run.delete_snapshot(snapshot.name)


def check_behaviour(pool: LocalPool) -> str:
    # 4+2 stores 1.5 bytes per byte. A record that was already sent can keep one version.
    pool.run_command("container", "create", "run", "--quota", int(3.5 * 1.5 * ARRAY_BYTES))
    run, snapshot_count = pool.open_run(), 0
    array = run.open_array("array", create=True)
    versions = [make_values(seed, ARRAY_BYTES).tobytes() for seed in range(1 + OVERWRITE_COUNT)]
    for _ in range(ROUND_COUNT):
        array.write(0, versions[0])
        client = subprocess.Popen([sys.executable, "-c", CLIENT_SOURCE], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        client.stdout.readline()
        client.send_signal(signal.SIGSTOP)
        client.stdin.close()
        delete_snapshots(run)
        for version in versions[1:]:
            array.write(0, version)
        client.send_signal(signal.SIGCONT)
        assert_equal(client.wait(), 0, "the client's exit status")
        for snapshot in run.list_snapshots():
            contents = bytes(array.read(0, ARRAY_BYTES, epoch=snapshot.epoch).value)
            assert_true(contents in versions, f"snapshot {snapshot.name} has no whole version of the array")
            snapshot_count += 1
        delete_snapshots(run)
    assert_true(snapshot_count > 0, "no snapshot was created after a pause")
    return f"{snapshot_count} snapshots are whole"


if __name__ == "__main__":
    run_case(check_behaviour)
