"""Servers must start on a full XFS after `cp -a` within it, also if the pool service's files exceed the spare's reserve.

Promises: LI3, LI6. Kind: a fixed reserve for overwrites of shared blocks. CASE_CONTROL=1 copies the bytes.
"""

import itertools

import epochstore
from harness.block_devices import mount_new_file_system
from harness.data_directories import fill_file_system, move_target
from harness.namespaces import enter_mount_namespace
from harness.servers import ServerProcesses
from support import (
    IS_CONTROL,
    MIB,
    assert_equal,
    describe_process,
    run_case,
    run_process,
    verify_checkpoint,
    write_checkpoint,
)

POOL_FILE_BYTES_MIN = 3 * MIB


def check_behaviour(pool):
    pool.stop_servers()
    directories = [
        move_target(pool, index, 0, mount_new_file_system(f"disk-{index}", 320, "mkfs.xfs -q -m reflink=1"))
        for index in range(pool.server_count)
    ]
    pool.start_servers()
    write_checkpoint(pool.open_run(), 1, 24 * MIB)
    client = epochstore.connect()
    for index in itertools.count():
        if sum(path.stat().st_size for path in (directories[0] / "pool").iterdir()) >= POOL_FILE_BYTES_MIN:
            break
        client.container(f"{index:0200}", create=True)
    pool.stop_servers()
    for directory in directories:
        reflink_flag = f"--reflink={'never' if IS_CONTROL else 'auto'}"
        run_process("cp", "-a", reflink_flag, directory, directory.with_name("backup"), check=True)
        fill_file_system(directory.parent)
    ServerProcesses(pool).start_servers(range(pool.server_count))
    result = pool.run_command("wait", "--timeout", 20, check=False)
    assert_equal(result.returncode, 0, f"`wait` after the start ({describe_process(result)})")
    verify_checkpoint(pool.open_run(), 1)
    return "the pool serves its checkpoint"


if __name__ == "__main__":
    enter_mount_namespace()
    run_case(check_behaviour, server_count=5)
