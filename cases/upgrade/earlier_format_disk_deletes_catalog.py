"""A disk from an earlier format of the pool must be refused or ignored, and must not replace the pool service's files.

A trial pool is retired, and a new one is formatted on new disks with the same key and addresses, as the changelog describes. Later
the trial's disks are added as second disks without being erased. The checkpoint must be readable, at the latest after these disks
have been removed from the configurations again. The control erases them before it adds them.
Promises: OP11 (another pool's directory is refused), OP10, B1. Kind: an operator's mistake, without a failure.
"""

import shutil
import time

import epochstore
from harness.servers import ServerProcesses
from recovery_support import describe_exits
from support import IS_CONTROL, MIB, assert_success, run_case, verify_checkpoint, write_checkpoint


def check_behaviour(pool):
    servers, indexes = ServerProcesses(pool).adopt_cluster(), range(pool.server_count)
    pool.run_command("container", "create", "trial")
    # The restarts of the trial give it a higher map version than the new pool has.
    for _ in range(2):
        servers.stop_servers()
        servers.start_servers(indexes)
        pool.run_command("wait", "--all-up", "--timeout", 60)
    time.sleep(4)
    servers.stop_servers()
    for index in indexes:
        servers.update_configuration(index, directories=["new"])
    servers.start_servers(indexes)
    time.sleep(1)
    (pool.directory / "servers.txt").write_text(
        "".join(servers.load_configuration(index)["listen"] + "\n" for index in indexes)
    )
    pool.run_command("pool", "format")
    write_checkpoint(pool.open_run(), 1, 16 * MIB)
    pool.run_command("wait", "--all-up", "--timeout", 60)
    servers.stop_servers()

    for index in indexes:
        if IS_CONTROL:
            shutil.rmtree(servers.get_server_directory(index) / "data")
        servers.update_configuration(index, directories=["new", "data"])
    servers.start_servers(indexes)
    time.sleep(8)
    exits = describe_exits(servers)
    listing = [line.split()[0] for line in pool.run_command("container", "list", check=False).stdout.splitlines()[1:]]
    servers.stop_servers()
    deleted_indexes = [
        index for index in indexes if not (servers.get_server_directory(index) / "new" / "pool").exists()
    ]
    if not IS_CONTROL:
        for index in indexes:
            servers.update_configuration(index, directories=["new"])
    servers.start_servers(indexes)
    pool.run_command("wait", "--all-up", "--timeout", 20, check=False)
    description = (
        f"with the old disks {exits}, the containers are {listing}, and servers {deleted_indexes} lost `pool/`"
    )
    with assert_success(f"{description}; afterwards a read"):
        verify_checkpoint(epochstore.connect(timeout=10).container("run"), 1)
    return f"{description}; the checkpoint is intact"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=6)
