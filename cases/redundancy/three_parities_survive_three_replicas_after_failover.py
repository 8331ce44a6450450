"""A container of 15+3 must survive the loss of three disks just after a crash has replaced an index replica of its group.

The pool has one group, which a client keeps busy, so the new replica is still a witness. The three other replicas then lose
their disks, and the crashed server restarts with its disk. `pool recover --accept-loss` is allowed. The control waits for the
witness's backfill.
Promises: OP1. Kind: loss of acknowledged data after a crash and three lost disks.
"""

import contextlib
import shutil
import threading
import time

import epochstore
from harness.servers import start_server
from support import IS_CONTROL, assert_equal, assert_success, assert_true, run_case, wait_until

BATCH_COUNT = 2
BATCH_EXTENT_COUNT = 100_000
SERVER_COUNT = 16


def list_replicas(pool):
    """Return the servers that have the large index."""
    servers = sorted(pool.get_status()["servers"], key=lambda it: (it["led_group_count"], it["index_memory_bytes"]))
    return [server["id"] for server in servers[-4:]]


def write_until_set(array, stop_event):
    with contextlib.suppress(epochstore.Error):
        while not stop_event.wait(0.1):
            array.write(1, b"y")


def wait_for_down_count(pool, down_count):
    is_reached = wait_until(lambda: pool.get_status()["servers_down"] == down_count, 30)
    assert_true(is_reached, f"servers_down is not {down_count}")


def check_behaviour(pool):
    pool.run_command("container", "create", "wide", "--redundancy", "15+3")
    array = pool.open_run("wide").open_array("extents", create=True)
    # A failover links the survivors' logs only if the index is large.
    for batch in range(BATCH_COUNT):
        first_offset = 2 * batch * BATCH_EXTENT_COUNT
        array.write_many((first_offset + 2 * index, b"x") for index in range(BATCH_EXTENT_COUNT))
    pool.run_command("wait", "--timeout", 90)
    voters = pool.get_status()["service_voters"]
    crashed, *lost = sorted(list_replicas(pool), key=lambda server: server not in voters)
    directories = pool.list_data_directories()

    stop_event = threading.Event()
    threading.Thread(target=write_until_set, args=(array, stop_event), daemon=True).start()
    pool.kill_running_servers([crashed])
    wait_for_down_count(pool, 1)
    # This write returns after the failover. A busy group starts the backfill 20 s later.
    array.write(1, b"y")
    time.sleep(2)
    if IS_CONTROL:
        stop_event.set()
        pool.run_command("wait", "--timeout", 90)
    assert_true(not set(lost) <= set(pool.get_status()["service_voters"]), f"the replicas {lost} are all voters")
    pool.kill_running_servers(lost)
    stop_event.set()
    for server in lost:
        shutil.rmtree(directories[server])
    start_server(pool, crashed)
    is_settled = wait_until(
        lambda: {it["id"] for it in pool.get_status()["servers"] if it["state"] == "Down"} == set(lost), 60
    )
    assert_true(is_settled, f"the down servers are not {lost}")

    try:
        data = pool.open_run("wide", timeout=5).open_array("extents").read(0, 3).value
    except epochstore.Error:
        addresses, key_path = ",".join(map(pool.get_address, lost)), pool.directory / "server-key.toml"
        pool.run_command("pool", "recover", "--pool", key_path, "--lost", addresses, "--accept-loss")
        with assert_success("a read after `pool recover --accept-loss`"):
            data = pool.open_run("wide", timeout=15).open_array("extents").read(0, 3).value
    assert_equal(bytes(data), b"xyx", "the first bytes")
    return f"the data has survived the loss of servers {lost}"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=SERVER_COUNT, cluster_arguments=("--groups", 1))
