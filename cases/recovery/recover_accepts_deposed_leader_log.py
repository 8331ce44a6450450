"""`pool recover` must be refused if a server has a newer map than the surviving log, however many entries that log has.

A leader stops with uncommitted entries and is replaced. Later all current voters lose `pool/`, and the former leader returns. Two
other servers have a map that its log lacks. In the control it has no uncommitted entries, and the command is refused.
Promises: OP14 (it changes nothing if a server has a newer map), FM8. Kind: the loss of the voters' state, which the command exists for.
"""

import shutil
import time

from harness.servers import ServerProcesses
from recovery_support import depose_leader, describe_exits, get_pool_directory, run_recovery
from support import IS_CONTROL, MIB, assert_true, is_command_refusal, run_case, write_checkpoint


def check_behaviour(pool):
    servers = ServerProcesses(pool).adopt_cluster()
    write_checkpoint(pool.open_run(), 1, MIB)
    leader, _ = depose_leader(servers, has_uncommitted_entries=not IS_CONTROL)
    write_checkpoint(pool.open_run(), 2, MIB)
    time.sleep(4)
    status = servers.get_status()
    servers.stop_servers(status["service_voters"])
    for index in status["service_voters"]:
        shutil.rmtree(get_pool_directory(servers, index))
    servers.start_servers([leader, *status["service_voters"]])
    time.sleep(3)
    result = run_recovery(pool)
    if is_command_refusal(result):
        return f"the recovery is refused: {result.stderr}"
    time.sleep(15)
    health = (servers.get_status() or {}).get("health")
    assert_true(
        False,
        f"two servers have map_version={status['map_version']}, which the surviving log lacks, but `pool recover` has exit status "
        f"{result.returncode}; then health={health}, and {describe_exits(servers)}",
    )


if __name__ == "__main__":
    run_case(check_behaviour, server_count=8)
