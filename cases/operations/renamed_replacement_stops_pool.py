"""A server that is gone must be marked down, also if its replacement has another name and the same IP address.

The host is replaced while the pool is stopped, and `pool extend` adds the new name. In the control the new host has another address.
Promises: FM1, FM8, OP4. Kind: one failed server, replaced by the documented steps.
"""

import shutil
import time

from harness.servers import ServerProcesses
from support import (
    IS_CONTROL,
    MIB,
    assert_success,
    assert_true,
    choose_free_ports,
    describe_process,
    run_case,
    verify_checkpoint,
    write_checkpoint,
)

REPLACED_INDEX = 3


def check_behaviour(pool):
    servers = ServerProcesses(pool)
    write_checkpoint(pool.open_run(), 1, 16 * MIB)
    pool.run_command("wait", "--all-up", "--timeout", 60)
    pool.stop_servers()
    port = choose_free_ports(1)[0] if IS_CONTROL else servers.load_configuration(REPLACED_INDEX)["listen"].split(":")[1]
    shutil.rmtree(servers.list_directories(REPLACED_INDEX)[0])
    servers.update_configuration(REPLACED_INDEX, listen=f"127.0.0.1:{port}", advertise=f"localhost:{port}")
    servers.start_servers(range(pool.server_count))
    time.sleep(10)
    pool.run_command("pool", "extend", f"localhost:{port}")
    result = pool.run_command("wait", "--timeout", 45, check=False)
    status = pool.get_status()
    state, unserved_count = status["servers"][REPLACED_INDEX]["state"], status["unserved_group_count"]
    label = f"the replaced server is {state}, and {unserved_count} of {status['group_count']} groups are not served"
    assert_true(result.returncode == 0, f"{label}; `wait` has {describe_process(result)}")
    with assert_success(f"{label}; a read"):
        verify_checkpoint(pool.open_run(timeout=10), 1)
    return label


if __name__ == "__main__":
    run_case(check_behaviour, server_count=7)
