"""With two old disks and both other index replicas down, a read must fail or return the last write, however recent.

All servers are killed directly after the write, before its leader reports the log position. The control leaves the disks current.
Promise: FM11 (beyond the redundancy a read fails loudly). Kind: beyond the failure model, four failures in one group.
"""

import time

import epochstore
from harness.data_directories import restore_disk, save_disk
from harness.process_faults import kill_servers
from harness.servers import start_server
from support import IS_CONTROL, assert_equal, assert_true, run_case


def check_behaviour(pool):
    values = pool.open_run().open_object(1)
    values.put("dkey", "akey", b"first")
    time.sleep(4)
    replicas = [server["id"] for server in pool.get_status()["servers"] if server["index_memory_bytes"] > 0]
    for index in replicas[:2]:
        save_disk(pool, index)
    values.put("dkey", "akey", b"second")
    kill_servers(pool, range(pool.server_count))
    for index in [] if IS_CONTROL else replicas[:2]:
        restore_disk(pool, index)
    for index in set(range(pool.server_count)) - set(replicas[2:4]):
        start_server(pool, index)
    pool.run_command("wait", "--timeout", 25, check=False)
    try:
        stored = epochstore.connect(timeout=10).container("run").open_object(1).get("dkey", "akey").value
    except epochstore.Error as error:
        assert_true(not IS_CONTROL, f"the read with current disks failed with {error}")
        return f"the read fails with {type(error).__name__}"
    assert_equal(stored.value, b"second", "the value after the restart")
    return "the read returns the last write"


if __name__ == "__main__":
    run_case(check_behaviour, cluster_arguments=("--groups", 1))
