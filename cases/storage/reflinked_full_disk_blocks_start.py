"""Servers must start and serve reads on a full XFS, also after `cp -a` has copied their directories within it.

That copy shares the extents, so an overwrite of the superblock needs new blocks, and the server exits with ENOSPC.
Promises: LI3, LI6. Kind: allocated blocks assumed to be writable without free space. CASE_CONTROL=1 copies the bytes.
"""

from harness.block_devices import mount_new_file_system
from harness.data_directories import fill_file_system, move_target
from harness.namespaces import enter_mount_namespace
from support import IS_CONTROL, MIB, run_case, run_process, verify_checkpoint, write_checkpoint


def check_behaviour(pool):
    pool.stop_servers()
    directories = [
        move_target(pool, index, 0, mount_new_file_system(f"disk-{index}", 320, "mkfs.xfs -q -m reflink=1"))
        for index in range(pool.server_count)
    ]
    pool.start_servers()
    write_checkpoint(pool.open_run(), 1, 24 * MIB)
    pool.stop_servers()
    for directory in directories:
        reflink_flag = f"--reflink={'never' if IS_CONTROL else 'auto'}"
        run_process("cp", "-a", reflink_flag, directory, directory.with_name("backup"), check=True)
        fill_file_system(directory.parent)
    pool.start_servers()
    verify_checkpoint(pool.open_run(), 1)
    return "the pool serves its checkpoint"


if __name__ == "__main__":
    enter_mount_namespace()
    run_case(check_behaviour, server_count=5)
