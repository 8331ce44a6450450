"""A group whose four index replicas are all old must refuse reads and name the cause, until the operator accepts the loss.

Promises: B5 and FM11 (beyond the redundancy a read fails loudly, and never returns an older version).
Kind: beyond the failure model, four old disks in one group. CASE_CONTROL=1 leaves the disks current.
"""

import time

import epochstore
from harness.data_directories import restore_disk, save_disk
from harness.process_faults import kill_servers
from harness.servers import start_server
from support import IS_CONTROL, assert_equal, assert_true, retry_call, run_case


def read_value():
    return epochstore.connect(timeout=10).container("run").open_object(1).get("dkey", "akey").value.value


def check_behaviour(pool):
    values = pool.open_run().open_object(1)
    values.put("dkey", "akey", b"first")
    time.sleep(4)
    replicas = [server["id"] for server in pool.get_status()["servers"] if server["index_memory_bytes"] > 0]
    for index in replicas:
        save_disk(pool, index)
    values.put("dkey", "akey", b"second")
    time.sleep(10)
    kill_servers(pool, range(pool.server_count))
    for index in [] if IS_CONTROL else replicas:
        restore_disk(pool, index)
    for index in range(pool.server_count):
        start_server(pool, index)
    retry_call(lambda: epochstore.connect().list_containers(), "list_containers", 30)
    try:
        assert_equal(read_value(), b"second", "the value before the loss is accepted")
    except epochstore.Error as error:
        assert_true(not IS_CONTROL and "--accept-loss" in str(error), f"the read failed with {error}")
    pool.run_command("pool", "recover", "--accept-loss", "--pool", pool.directory / "server-key.toml")
    expected = b"second" if IS_CONTROL else b"first"
    assert_equal(retry_call(read_value, "a read", 30), expected, "the value after the loss is accepted")
    return "the group serves after the loss is accepted"


if __name__ == "__main__":
    run_case(check_behaviour, cluster_arguments=("--groups", 1))
