"""At an upgrade, a server that was down and rebuilt must accept its own disks while another server is down.

Under the old release, one server is killed and rebuilt on a spare. The new release starts on all servers but the spare.
The control also starts the spare. It needs EPOCHSTORE_FORMAT_3_BINARY.
Promises: OP4, OP5. Kind: one failed server at a time, or a staggered start.
"""

import os
import time

from harness.servers import ServerProcesses
from support import IS_CONTROL, MIB, assert_equal, run_case

REBUILT_INDEX, SPARE_INDEX = 17, 18


def check_behaviour(pool):
    servers = ServerProcesses(pool, os.environ["EPOCHSTORE_FORMAT_3_BINARY"])
    options = ("--servers", pool.server_count, "--targets", 3, "--groups", 1, "--capacity", "64MiB")
    servers.run_command("cluster", "start", "--dir", pool.directory, *options)
    servers.run_command("container", "create", "run")
    servers.run_command("put", "run/array", "-", input="0123456789abcdef" * 6 * MIB)
    pool.kill_server(REBUILT_INDEX)
    time.sleep(10)
    servers.run_command("wait", timeout=90)
    # A server stores a new pool map within 3 s.
    time.sleep(4)
    servers.run_command("cluster", "stop", "--dir", pool.directory)
    servers = ServerProcesses(pool)
    servers.start_servers(index for index in range(pool.server_count) if IS_CONTROL or index != SPARE_INDEX)
    time.sleep(20)
    errors = {index: servers.read_log(index)[-165:] for index in servers.list_exited_servers()}
    assert_equal(errors, {}, "errors of exited servers")
    return "all started servers accept their disks"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=19, creates_cluster=False)
