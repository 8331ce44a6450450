"""After `pool recover --accept-loss`, a pool must commit new checkpoints although groups have lost all four index replicas.

All ten servers lose power. Four that are no voters return with empty disks, and the fifth never returns. Each small value must then be
read exactly or not at all, also after another restart.
Promises: FM11; docs/operations/operations.md, "Accept a loss". Kind: failures beyond the redundancy, and the documented procedure.
"""

import shutil
import signal

import epochstore
from harness.servers import ServerProcesses
from support import MIB, LocalPool, assert_equal, assert_true, run_case, verify_checkpoint, wait_until, write_checkpoint

OBJECT_COUNT = 1000
# The voters vary. Any five other servers have all replicas of about 14 groups.
GROUP_COUNT = 600


def count_lost_values(pool: LocalPool) -> int:
    container, lost_count = pool.open_run("old"), 0
    for index in range(1, OBJECT_COUNT):
        try:
            stored = container.open_object(index).get(b"d", b"a").value
            assert_equal(stored and stored.value, b"%d" % index, f"object {index}")
        except epochstore.DataUnreadableError:
            lost_count += 1
    return lost_count


def check_behaviour(pool: LocalPool) -> str:
    servers, container = ServerProcesses(pool).adopt_cluster(), pool.open_run("old")
    for index in range(1, OBJECT_COUNT):
        container.open_object(index).put(b"d", b"a", b"%d" % index)
    voters = pool.get_status()["service_voters"]
    victims = [index for index in range(pool.server_count) if index not in voters]
    servers.stop_servers(signal_number=signal.SIGKILL)
    for index in victims:
        shutil.rmtree(servers.list_directories(index)[0])
    running_indexes = [index for index in range(pool.server_count) if index != victims[0]]
    servers.start_servers(running_indexes)
    assert_true(wait_until(lambda: (servers.get_status() or {}).get("servers_down") == 1, 90), "no server is down")
    lost_address, key_path = servers.load_configuration(victims[0])["listen"], pool.directory / "server-key.toml"
    pool.run_command("pool", "recover", "--pool", key_path, "--lost", lost_address, "--accept-loss")
    for step in (1, 2):
        assert_true(
            wait_until(lambda: (servers.get_status() or {}).get("unserved_group_count") == 0, 90),
            "groups are not served",
        )
        write_checkpoint(pool.open_run("new"), step, MIB)
        verify_checkpoint(pool.open_run("new"), 1)
        lost_count = count_lost_values(pool)
        assert_true(0 < lost_count < OBJECT_COUNT // 2, f"{lost_count} of {OBJECT_COUNT} values are unreadable")
        status = pool.get_status()
        assert_equal((status["health"], status["containers_with_lost_index"]), ("unavailable", ["old"]), "the status")
        servers.stop_servers()
        servers.start_servers(running_indexes)
    result = pool.run_command("pool", "list-unreadable", "old", check=False)
    assert_true(result.returncode != 0 and "has lost its index" in result.stderr, result.stderr)
    pool.run_command("container", "delete", "old", "--yes")
    pool.run_command("pool", "list-unreadable")
    assert_equal(pool.get_status()["containers_with_lost_index"], [], "containers with a lost index")
    return f"new checkpoints commit, and {lost_count} values are unreadable"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=10, cluster_arguments=("--groups", GROUP_COUNT))
