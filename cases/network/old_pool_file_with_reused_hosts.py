"""An old pool file must work while one of its servers is up, also if its other hosts now belong to another pool.

Half of the servers are drained, excluded and stopped, and their addresses are reused for a new pool. The control leaves the
addresses unused.
Promise: OP6. Kind: plain use.
"""

import subprocess
import time

from harness.servers import ServerProcesses
from support import IS_CONTROL, MIB, assert_true, describe_process, run_case, write_checkpoint

REMOVED_INDEXES = range(5)
COMMAND_COUNT = 200


def check_behaviour(pool):
    servers = ServerProcesses(pool).adopt_cluster()
    write_checkpoint(pool.open_run(), 1, 16 * MIB)
    pool.run_command("pool", "drain", *REMOVED_INDEXES)
    pool.run_command("wait", "--all-up", "--timeout", 60)
    pool.run_command("pool", "exclude", *REMOVED_INDEXES)
    servers.stop_servers(REMOVED_INDEXES)
    if not IS_CONTROL:
        addresses = [servers.load_configuration(index)["listen"] for index in REMOVED_INDEXES]
        pool.run_command("pool", "create", "--output", "other", "--data-dir", "data", *addresses)
        for index in range(len(addresses)):
            subprocess.Popen(["epochstore", "server", "--config", f"other/server-{index}.toml"])
        time.sleep(1)
        pool.run_command("pool", "format", "--pool", "other/pool.toml")
    results = [pool.run_command("checkpoint", "list", "run", check=False) for _ in range(COMMAND_COUNT)]
    failures = [describe_process(result) for result in results if result.returncode != 0]
    assert_true(not failures, f"{len(failures)} of {COMMAND_COUNT} commands failed on a healthy pool: {failures[:1]}")
    return f"all {COMMAND_COUNT} commands succeeded"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=10)
