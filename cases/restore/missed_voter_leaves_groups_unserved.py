"""After a restore that missed one voter, `pool recover --accept-loss` must make the pool serve, or refuse.

Promise: docs/operations/operations.md, "Accept a loss". Kind: an operator's mistake in a restore. CASE_CONTROL=1 restores all servers.
"""

import shutil
import time

from harness.servers import ServerProcesses
from support import IS_CONTROL, assert_true, run_case, run_process, verify_checkpoint, write_checkpoint


def check_behaviour(pool, late_voter_count: int = 0, timeout_seconds: int = 30):
    servers, indexes = ServerProcesses(pool).adopt_cluster(), range(pool.server_count)
    write_checkpoint(pool.open_run(), 1)
    missed_index, *late_indexes = sorted(servers.get_status()["service_voters"])[: 1 + late_voter_count]
    servers.stop_servers()
    for index in indexes:
        run_process("cp", "-a", servers.list_directories(index)[0], f"backup-{index}", check=True)
    servers.start_servers(indexes)
    pool.run_command("wait", "--all-up", "--timeout", 60)
    time.sleep(4)
    servers.stop_servers()
    for index in set(indexes) - (set() if IS_CONTROL else {missed_index}):
        shutil.rmtree(servers.list_directories(index)[0])
        run_process("cp", "-a", f"backup-{index}", servers.list_directories(index)[0], check=True)
    for started_indexes in filter(None, [set(indexes) - set(late_indexes), late_indexes]):
        servers.start_servers(started_indexes)
        pool.run_command("wait", "--timeout", 8, check=False)
    pool.run_command("pool", "recover", "--pool", pool.directory / "server-key.toml", "--accept-loss")
    result = pool.run_command("wait", "--timeout", timeout_seconds, check=False)
    assert_true(result.returncode == 0, f"`wait` after a successful --accept-loss: {result.stderr}")
    verify_checkpoint(pool.open_run(), 1)
    return "the pool serves step 1"


if __name__ == "__main__":
    run_case(check_behaviour)
