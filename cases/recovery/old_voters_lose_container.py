"""An acknowledged container must survive two voters with old disks, also if the third voter with it starts late.

Until that voter starts, a listing of the containers must fail or include it. In the first round the other two voters are
marked down when the container is created. In the second they are paused for 0.5 s, so they are not marked down.

Promises: FM2 (nothing acknowledged is lost if two servers return with old disks), OP5 (servers start in any order).
Kind: two servers down or paused, then a full stop, two old disks, and one server that starts up to 65 s late.
CASE_CONTROL=1 leaves the disks current.
"""

import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor, wait

import epochstore
from harness.data_directories import restore_disk, save_disk
from harness.process_faults import kill_servers
from harness.servers import start_server
from replica_support import assert_container_never_missing
from support import IS_CONTROL, assert_true, retry_call, run_case, wait_until

# The servers are marked down after about 1 s of silence.
PAUSE_SECONDS = 0.5


def create_with_down_voters(pool, name, old_voters, lagging_voters):
    for index in lagging_voters:
        pool.kill_server(index)
    assert_true(wait_until(lambda: pool.get_status()["servers_down"] == 2, 30), "the servers are not marked down")
    time.sleep(5)
    for index in old_voters:
        save_disk(pool, index)
    pool.run_command("container", "create", name)
    pool.stop_servers()


def create_with_paused_voters(pool, name, old_voters, lagging_voters):
    time.sleep(4)
    for index in old_voters:
        save_disk(pool, index)
    connection, executor = epochstore.connect(), ThreadPoolExecutor(1)
    retry_call(connection.list_containers, "list_containers", 30)
    start_time = time.monotonic()
    for index in lagging_voters:
        pool.signal_server(index, signal.SIGSTOP)
    creation = executor.submit(connection.container, name, create=True)
    if not wait([creation], timeout=PAUSE_SECONDS).done or time.monotonic() - start_time > 1.5 * PAUSE_SECONDS:
        # The acknowledgment waits for the paused voters, or they may have been marked down.
        for index in lagging_voters:
            pool.signal_server(index, signal.SIGCONT)
        creation.result()
        pool.run_command("wait", "--all-up", "--timeout", 60)
    creation.result()
    kill_servers(pool, range(pool.server_count))


def run_round(pool, name, create_container, late_seconds):
    late_voter = pool.get_status()["service_leader"]
    early_voters = [index for index in range(pool.server_count) if index != late_voter]
    old_voters, lagging_voters = early_voters[:2], early_voters[2:]
    create_container(pool, name, old_voters, lagging_voters)
    for index in old_voters:
        shutil.rmtree(pool.directory / f"server-{index}" / "old-data") if IS_CONTROL else restore_disk(pool, index)
    for index in early_voters:
        start_server(pool, index)
    assert_container_never_missing(name, late_seconds)
    start_server(pool, late_voter)
    pool.run_command("wait", "--all-up", "--timeout", 60, check=False)
    names = retry_call(lambda: epochstore.connect().list_containers(), "list_containers", 30)
    health = pool.get_status()["health"]
    assert_true(name in names, f"the acknowledged container {name!r} is lost: containers={names}, health={health}")


def check_behaviour(pool):
    run_round(pool, "after-failure", create_with_down_voters, late_seconds=65)
    run_round(pool, "during-pause", create_with_paused_voters, late_seconds=20)
    return "both containers exist"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=5)
