"""A credential must never reach a later container, also if the pool service has forgotten the credential's own container.

Two voters return with old disks, two were down, and the fifth starts late, so the container `first` is forgotten. The next
container, `second`, must be empty and must refuse the credential of `first`. A pool that waits for the fifth voter is accepted.
Promises: SE2, FM2. Kind: two servers down, a full stop, two old disks, and a late start. The control leaves the disks current.
"""

import shutil
import time

import epochstore
from harness.servers import ServerProcesses
from recovery_support import get_pool_directory
from support import IS_CONTROL, assert_true, retry_call, run_case, wait_until


def check_behaviour(pool):
    servers = ServerProcesses(pool).adopt_cluster()
    servers.stop_servers([3, 4])
    assert_true(
        wait_until(lambda: (servers.get_status() or {}).get("servers_down") == 2, 30), "the servers are not marked down"
    )
    time.sleep(5)
    for index in (0, 1):
        shutil.copytree(get_pool_directory(servers, index), f"backup-{index}")
    pool.run_command("container", "create", "first")
    credential_path = pool.create_credential("first")
    pool.run_command("put", "first/first-array", "-", input="data of first")
    servers.stop_servers()
    for index in () if IS_CONTROL else (0, 1):
        shutil.rmtree(get_pool_directory(servers, index))
        shutil.copytree(f"backup-{index}", get_pool_directory(servers, index))
    servers.start_servers([0, 1, 3, 4])
    time.sleep(20)
    servers.start_servers([2])
    pool.run_command("wait", "--all-up", "--timeout", 40, check=False)
    second = retry_call(lambda: pool.open_run("second"), "the creation of a container", 30)
    violations = []
    if inherited_arrays := second.list_arrays():
        violations.append(f"the new container has the arrays {inherited_arrays}")
    pool.run_command("put", "second/second-array", "-", input="data of second")
    for name in ("first", "second"):
        result = pool.run_command("get", f"{name}/second-array", "--pool", credential_path, check=False)
        if result.stdout == "data of second":
            violations.append(f"the credential of `first` reads {name}/second-array")
    assert_true(not violations, f"containers={epochstore.connect().list_containers()}: {'; '.join(violations)}")
    return "the new container is empty, and refuses the other's credential"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=5)
