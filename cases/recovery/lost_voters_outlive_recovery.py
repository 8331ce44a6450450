"""Running servers with changes that `pool recover` has lost must exit, also if their versions are the higher ones.

Three voters change the map and the catalog while the other five servers are stopped. They are paused while the five recover without them.
The control kills the three and starts them again, instead of resuming them.
Promise: docs/operations/operations.md, a server that returns with a lost change exits. Kind: servers that were declared lost still run.
"""

import signal

from harness.servers import ServerProcesses
from support import IS_CONTROL, assert_equal, assert_true, choose_free_ports, run_case, wait_until

CHANGE_COUNT = 40


def check_behaviour(pool):
    servers = ServerProcesses(pool).adopt_cluster()
    status = pool.get_status()
    lost = status["service_voters"][:3]
    survivors = [index for index in range(pool.server_count) if index not in lost]
    servers.stop_servers(survivors)
    for port in choose_free_ports(CHANGE_COUNT):
        pool.run_command("container", "create", f"discarded-{port}")
        pool.run_command("pool", "extend", f"127.0.0.1:{port}@rack-{port}")
    for index in lost:
        servers.processes[index].send_signal(signal.SIGSTOP)
    servers.start_servers(survivors)
    addresses = ",".join(status["servers"][index]["address"] for index in lost)
    arguments = ("--pool", pool.directory / "server-key.toml", "pool", "recover", "--lost", addresses)
    assert_true(
        wait_until(lambda: all(servers.read_log(index).count("listening") >= 3 for index in survivors), 30), "no start"
    )
    counts = {index: servers.read_log(index).count("registered") for index in survivors}
    pool.run_command(*arguments)
    for index, count in counts.items():
        is_registered = wait_until(lambda: servers.read_log(index).count("registered") > count, 30)
        assert_true(is_registered, f"server {index} has not registered")
    if IS_CONTROL:
        servers.stop_servers(lost, signal.SIGKILL)
        servers.start_servers(lost)
    for index in lost:
        servers.processes[index].send_signal(signal.SIGCONT)
    wait_until(lambda: sorted(servers.list_exited_servers()) == lost, 30)
    assert_equal(sorted(servers.list_exited_servers()), lost, "the servers that have exited")
    return "the three servers have exited"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=8, cluster_arguments=("--groups", 8))
