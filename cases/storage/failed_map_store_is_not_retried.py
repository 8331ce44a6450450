"""A server whose store of the pool map failed once must store it later, so that `pool recover` is still refused with an older log.

Two voters crash and are replaced. The one server that never is a voter cannot write its `pool/` for some seconds at that time.
After 20 s without a fault, the pool stops, the five current voters lose `pool/`, and the two former voters return.
The control omits the write failure, and the command is refused.
Promises: OP14, FM8. Kind: a transient write failure, and later the loss of the voters' state. The case needs root for `chattr`.
"""

import shutil
import signal
import time

from harness.servers import ServerProcesses
from recovery_support import get_pool_directory, run_recovery, wait_for_voters
from support import IS_CONTROL, assert_true, is_command_refusal, run_case, run_process


def check_behaviour(pool):
    servers, indexes = ServerProcesses(pool).adopt_cluster(), range(pool.server_count)
    pool.run_command("container", "create", "run")
    time.sleep(4)
    old_status = servers.get_status()
    old_voters = [voter for voter in old_status["service_voters"] if voter != old_status["service_leader"]][:2]
    others = [index for index in indexes if index not in old_status["service_voters"]]
    paths = [path for index in others for path in get_pool_directory(servers, index).glob("identity*")]
    if not IS_CONTROL:
        run_process("chattr", "+i", *paths, check=True)
    try:
        servers.stop_servers(old_voters, signal.SIGKILL)
        voters = wait_for_voters(servers, old_voters)
        time.sleep(4)
    finally:
        run_process("chattr", "-i", *paths)
    time.sleep(20)
    map_version = servers.get_status()["map_version"]
    servers.stop_servers()
    for index in voters:
        shutil.rmtree(get_pool_directory(servers, index))
    servers.start_servers(indexes)
    time.sleep(3)
    result = run_recovery(pool)
    assert_true(
        is_command_refusal(result),
        f"a server had map_version={map_version} for 20 s after its write failure, but `pool recover` continues from "
        f"map_version={old_status['map_version']} with exit status {result.returncode}",
    )
    return f"the recovery is refused: {result.stderr}"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=8)
