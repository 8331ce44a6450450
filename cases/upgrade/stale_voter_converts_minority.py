"""Three of ten servers that try the new release must not convert their directories.

Under the old release, a voter is down while the pool grows from five to ten servers. The pool is stopped, the new release is tried
on that server and two others, and then the old release is started again. In the control that server is up during the extension.
Promise: UP3. Kind: one server is down during an extension. It needs EPOCHSTORE_FORMAT_3_BINARY.
"""

import os
import time

from harness.servers import ServerProcesses
from support import IS_CONTROL, assert_true, choose_free_ports, run_case

TRIED_INDEXES = [0, 1, 2]


def check_behaviour(pool):
    servers = ServerProcesses(pool, os.environ["EPOCHSTORE_FORMAT_3_BINARY"])
    servers.run_command("cluster", "start", "--dir", pool.directory, "--servers", 5)
    servers.run_command("container", "create", "run")
    servers.run_command("put", "run/input", "-", input="x" * 1_000_000)
    time.sleep(4)
    addresses = add_servers(servers, range(5, 10))
    if not IS_CONTROL:
        pool.kill_server(0)
    servers.run_command("pool", "extend", *addresses)
    time.sleep(4)
    servers.run_command("wait", "--timeout", 60)
    servers.stop_servers()
    servers.run_command("cluster", "stop", "--dir", pool.directory)

    servers.start_servers(TRIED_INDEXES, "epochstore")
    time.sleep(5)
    servers.stop_servers()
    servers.start_servers(range(10))
    time.sleep(3)
    refusing_indexes = servers.list_exited_servers()
    last_lines = [servers.read_log(index).splitlines()[-1] for index in refusing_indexes]
    message = f"after a trial on servers {TRIED_INDEXES} of 10, the old release exits on servers {refusing_indexes}"
    assert_true(not refusing_indexes, f"{message}: {last_lines[:1]}")
    return "the old release starts on all servers after the trial"


def add_servers(servers, indexes):
    addresses = [f"127.0.0.1:{port}" for port in choose_free_ports(len(indexes))]
    for index, address in zip(indexes, addresses):
        servers.get_server_directory(index).mkdir()
        (servers.get_server_directory(index) / "server.toml").touch()
        servers.update_configuration(index, key_file="../server-key.toml", directories=["data"], listen=address)
    servers.start_servers(indexes)
    return [f"{address}@host{index}" for index, address in zip(indexes, addresses)]


if __name__ == "__main__":
    run_case(check_behaviour, creates_cluster=False)
