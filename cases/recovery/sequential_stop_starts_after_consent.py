"""After a sequential stop whose last two servers do not boot, `pool recover --accept-loss` must restore service without a loss.

Promises: OP5, FM1. Kind: an ordinary shutdown, two failed servers, and the operator's consent.
"""

import time

from harness.servers import ServerProcesses
from support import assert_equal, run_case


def check_behaviour(pool):
    servers = ServerProcesses(pool).adopt_cluster()
    pool.run_command("container", "create", "run")
    pool.run_command("put", "run/array", "-", input="data")
    for index in range(pool.server_count):
        servers.stop_servers([index])
        time.sleep(2)
    servers.stop_servers()
    servers.start_servers(range(pool.server_count - 2))
    time.sleep(3)
    lost = ["--lost=" + servers.load_configuration(index)["listen"] for index in (3, 4)]
    pool.run_command("pool", "recover", "--pool", pool.directory / "server-key.toml", "--accept-loss", *lost)
    pool.run_command("wait", "--timeout", 60)
    assert_equal(pool.run_command("get", "run/array").stdout, "data", "the array")
    return "three of five servers serve"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=5, cluster_arguments=("--groups", 10))
