"""A revocation needs no servers that were excluded while they ran (SE5).

7 of 12 servers are drained, excluded and killed at once.
"""

import signal

from access_support import create_team
from harness.servers import ServerProcesses
from support import LocalPool, run_case


def check_behaviour(pool: LocalPool) -> str:
    servers = ServerProcesses(pool).adopt_cluster()
    credential_path = create_team(pool, "run")
    retired_indexes = range(5, 12)
    pool.run_command("pool", "drain", *retired_indexes, "--yes")
    pool.run_command("wait", "--timeout", 90)
    pool.run_command("pool", "exclude", *retired_indexes, "--yes")
    servers.stop_servers(retired_indexes, signal.SIGKILL)
    pool.run_command("credential", "revoke", credential_path)
    return "the revocation succeeds without retired servers"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=12, cluster_arguments=("--groups", 1))
