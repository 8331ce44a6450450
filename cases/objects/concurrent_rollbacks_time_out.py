"""Concurrent rollbacks to a snapshot that was taken during a large `put` must succeed while servers answer 0.3 s late.

Each rollback destroys the staging array of that `put`, so their intents block each other in every group, with equal priority.
Each has the others aborted after 250 ms, before they have all votes. The control takes the snapshot before the `put`.
Promises: B6, OB9, OB12. Kind: late servers fail a call.
"""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from harness.delayed_links import DELAY_GROWTH, PacketDelays
from harness.routed_links import Router, start_routed_pool
from support import IS_CONTROL, MIB, assert_success, assert_true, run_case

SERVER_COUNT = 8
LATE_SERVER_COUNT = 3
DELAY_SECONDS = 0.3
CLIENT_COUNT = 8
# `put` creates a staging array once it has read more than two blocks of 64 MiB.
INPUT_BYTES = 192 * MIB


def create_snapshot(run):
    if IS_CONTROL:
        run.create_snapshot("hourly")
    put = subprocess.Popen(["epochstore", "put", "run/input", "-"], stdin=subprocess.PIPE, stdout=subprocess.DEVNULL)
    put.stdin.write(bytes(INPUT_BYTES))
    put.stdin.flush()
    time.sleep(3)
    if not IS_CONTROL:
        run.create_snapshot("hourly")
    put.communicate()
    assert_true(put.returncode == 0, f"`put` has exit status {put.returncode}")


def measure_rollback_seconds(run):
    start_time = time.monotonic()
    with assert_success("a rollback"):
        run.roll_back("hourly")
    return round(time.monotonic() - start_time)


def check_behaviour(pool):
    hosts = router.add_hosts(SERVER_COUNT)
    with start_routed_pool(pool, hosts):
        runs = [pool.open_run() for _ in range(CLIENT_COUNT)]
        create_snapshot(runs[0])
        for index in sorted(set(range(SERVER_COUNT)) - set(pool.get_status()["service_voters"]))[:LATE_SERVER_COUNT]:
            delays.start_delay(hosts[index])
        time.sleep(DELAY_SECONDS / DELAY_GROWTH)
        with ThreadPoolExecutor(CLIENT_COUNT) as executor:
            durations = list(executor.map(measure_rollback_seconds, runs))
    return f"the rollbacks took {durations} s"


if __name__ == "__main__":
    router = Router()
    with PacketDelays(DELAY_SECONDS).run_forwarding() as delays:
        run_case(check_behaviour, creates_cluster=False)
