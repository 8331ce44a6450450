"""An empty server must not displace a healthy server that still answers at the advertised address.

For an extension, three new hosts get copies of three servers' `server.toml`, as docs/operations/operations.md says, but the operator forgets to
change `advertise`. Here other ports stand for the other hosts. The control changes `advertise`.
Promises: FM8, OP6. Kind: an operator's mistake, without a failure.
"""

import time

from harness.servers import ServerProcesses
from support import IS_CONTROL, MIB, assert_true, choose_free_ports, run_case, verify_checkpoint, write_checkpoint


def check_behaviour(pool):
    servers = ServerProcesses(pool).adopt_cluster()
    write_checkpoint(pool.open_run(), 1, 8 * MIB)
    for source_index, port in enumerate(choose_free_ports(3)):
        index, address = pool.server_count + source_index, f"127.0.0.1:{port}"
        configuration = servers.load_configuration(source_index)
        configuration |= {"listen": address, "advertise": address if IS_CONTROL else configuration["listen"]}
        servers.get_server_directory(index).mkdir()
        (servers.get_server_directory(index) / "server.toml").touch()
        servers.update_configuration(index, **configuration)
        servers.start_servers([index])
        time.sleep(4)
    exited_indexes = [index for index in servers.list_exited_servers() if index < pool.server_count]
    last_lines = [servers.read_log(index).splitlines()[-1] for index in exited_indexes]
    health = (servers.get_status() or {}).get("health")
    assert_true(not exited_indexes, f"healthy servers {exited_indexes} exited, and health={health}: {last_lines[:1]}")
    verify_checkpoint(pool.open_run(), 1)
    return "the original servers keep running"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=8)
