"""`pool recover --accept-loss` must not cover a later outage, from which the pool can recover without a loss.

The command finds nothing lost. Before the groups report their logs again, all ten servers lose power, and the five that are no voters
start with empty directories, as if their disks were not mounted. No value may then be absent, and all must return with the disks.
Promises: FM11; docs/operations/operations.md, "Accept a loss". Kind: failures beyond the redundancy, which end.
"""

import shutil
import signal

from harness.servers import ServerProcesses
from support import LocalPool, assert_equal, assert_true, run_case, wait_until

OBJECT_COUNT = 600


def check_behaviour(pool: LocalPool) -> str:
    servers, container = ServerProcesses(pool).adopt_cluster(), pool.open_run()
    for index in range(1, OBJECT_COUNT):
        container.open_object(index).put(b"d", b"a", b"%d" % index)
    voters = pool.get_status()["service_voters"]
    victims = [index for index in range(pool.server_count) if index not in voters]
    directories = [servers.list_directories(index)[0] for index in victims]
    pool.run_command("pool", "recover", "--pool", pool.directory / "server-key.toml", "--accept-loss")
    servers.stop_servers(signal_number=signal.SIGKILL)
    for directory in directories:
        directory.rename(directory.with_name("detached"))
    servers.start_servers(range(pool.server_count))
    assert_true(wait_until(lambda: (servers.get_status() or {}).get("service_leader") is not None, 90), "no leader")
    result = pool.run_command("wait", "--all-up", "--timeout", 10, check=False)
    assert_true(result.returncode != 0, "groups without a log serve, although their loss was not accepted")

    servers.stop_servers(victims)
    for directory in directories:
        shutil.rmtree(directory)
        directory.with_name("detached").rename(directory)
    servers.start_servers(victims)
    pool.run_command("wait", "--all-up", "--timeout", 90)
    container = pool.open_run()
    for index in range(1, OBJECT_COUNT):
        stored = container.open_object(index).get(b"d", b"a").value
        assert_equal(stored and stored.value, b"%d" % index, f"object {index}")
    return "all values have returned with the disks"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=10, cluster_arguments=("--groups", 300))
