"""A container of 15+3 must survive the loss of three disks just after a drain has replaced an index replica of its group.

The pool has one group, which a client keeps busy, so a witness would not be backfilled yet. The three other replicas then lose
their disks. The drained server keeps running. `pool recover --accept-loss` is allowed. The control waits until the pool has settled.
Promises: OP1. Kind: loss of acknowledged data after three faults.
"""

import shutil
import threading
import time

import epochstore
from support import IS_CONTROL, assert_equal, assert_success, assert_true, run_case, wait_until

BATCH_COUNT = 2
BATCH_EXTENT_COUNT = 100_000
SERVER_COUNT = 16


def list_replicas(pool):
    """Return the servers that have the large index, the leader last."""
    servers = sorted(pool.get_status()["servers"], key=lambda it: (it["led_group_count"], it["index_memory_bytes"]))
    return [server["id"] for server in servers[-4:]]


def write_until_set(array, stop_event):
    while not stop_event.wait(0.1):
        array.write(1, b"y")


def check_behaviour(pool):
    pool.run_command("container", "create", "wide", "--redundancy", "15+3")
    array = pool.open_run("wide").open_array("extents", create=True)
    # A failover links the survivors' logs only if the index is large.
    for batch in range(BATCH_COUNT):
        first_offset = 2 * batch * BATCH_EXTENT_COUNT
        array.write_many((first_offset + 2 * index, b"x") for index in range(BATCH_EXTENT_COUNT))
    pool.run_command("wait", "--timeout", 90)
    voters = pool.get_status()["service_voters"]
    drained, *lost = sorted(list_replicas(pool), key=lambda server: server not in voters)
    directories = pool.list_data_directories()

    stop_event = threading.Event()
    writer = threading.Thread(target=write_until_set, args=(array, stop_event), daemon=True)
    writer.start()
    pool.run_command("pool", "drain", drained)
    # The former replica removes its log within 8 s, and a busy group starts the backfill after 20 s.
    time.sleep(10)
    stop_event.set()
    writer.join()
    if IS_CONTROL:
        pool.run_command("wait", "--timeout", 90)
    assert_true(not set(lost) <= set(pool.get_status()["service_voters"]), f"the replicas {lost} are all voters")
    pool.kill_running_servers(lost)
    for server in lost:
        shutil.rmtree(directories[server])
    assert_true(wait_until(lambda: pool.get_status()["servers_down"] == len(lost), 30), f"{lost} are not marked down")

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
