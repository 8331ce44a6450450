"""An earlier `pool recover --accept-loss` that lost nothing must not disable the detection of old index replicas.

The command runs while all servers are up. 10 s later, two replicas of an idle group return with old disks while the other two are down.
A read must return the acknowledged value or fail. The control omits the command.
Promises: B5 and FM11. Kind: beyond the failure model, four failures in one group.
"""

import time

import epochstore
from harness.data_directories import restore_disk, save_disk
from harness.process_faults import kill_servers
from harness.servers import start_server
from support import IS_CONTROL, assert_true, retry_call, run_case


def read_value():
    value = epochstore.connect(timeout=20).container("run").open_object(1).get("dkey", "akey").value
    return value and value.value


def check_behaviour(pool):
    values = pool.open_run().open_object(1)
    values.put("dkey", "akey", b"first")
    time.sleep(4)
    replicas = [server["id"] for server in pool.get_status()["servers"] if server["index_memory_bytes"] > 0]
    assert_true(len(replicas) >= 4, f"expected at least 4 servers with an index replica, got {replicas}")
    old_servers, absent_servers = replicas[:2], replicas[2:4]
    for index in old_servers:
        save_disk(pool, index)
    values.put("dkey", "akey", b"second")
    time.sleep(30)
    if not IS_CONTROL:
        pool.run_command("pool", "recover", "--pool", pool.directory / "server-key.toml", "--accept-loss", check=False)
    time.sleep(10)
    kill_servers(pool, range(pool.server_count))
    for index in old_servers:
        restore_disk(pool, index)
    for index in set(range(pool.server_count)) - set(absent_servers):
        start_server(pool, index)
    time.sleep(15)
    try:
        first_result = read_value()
    except epochstore.Error as error:
        first_result = type(error).__name__
    pool.start_servers()
    second_result = retry_call(read_value, "a read with all servers", 30)
    assert_true(
        first_result != b"first" and second_result == b"second",
        f"after b'second' was acknowledged, a read returned {first_result!r} while two replicas were down, "
        f"and {second_result!r} after they had returned with their current disks",
    )
    return f"the reads gave {first_result!r} and {second_result!r}"


if __name__ == "__main__":
    run_case(check_behaviour, cluster_arguments=("--groups", 1))
