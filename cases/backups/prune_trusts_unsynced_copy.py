"""`backup prune` must not delete a durable backup in favour of one that is only in the page cache.

A mirror on ext4 has a durable first backup. `cp` adds a second, full one, as `rsync` does without `--fsync`. The mirror is pruned,
and the power fails. One of the two backups must remain. The control syncs the copy first.
Promise: OP33. Kind: one ordinary fault loses data.
"""

import time

from harness.block_devices import FaultyDisk
from support import IS_CONTROL, MIB, assert_true, run_case, run_process, write_checkpoint


def check_behaviour(pool):
    run, disk = pool.open_run(), FaultyDisk("mirror", size_mib=64, seed=1)
    mirror_directory = disk.mount_point / "backups"
    run.set_retention(1)
    for step in (1, 2):
        write_checkpoint(run, step, MIB)
        pool.run_command("backup", "create", "run", "backups", "--full")
        run_process("cp", "-ru", "backups", disk.mount_point, check=True)
        if step == 1 or IS_CONTROL:
            run_process("sync", "-f", disk.mount_point, check=True)
    pool.run_command("backup", "verify", mirror_directory)
    pool.run_command("backup", "prune", mirror_directory, "--keep", 1)

    disk.set_faults(is_power_lost=1)
    assert_true(disk.unmount_file_system(), "unexpected failure of an unmount")
    time.sleep(0.5)
    disk.clear_faults()
    disk.mount_file_system()
    results = [pool.run_command("backup", "verify", mirror_directory, "--number", it, check=False) for it in (1, 2)]
    messages = [result.stderr.strip().replace(str(disk.mount_point), "") for result in results]
    assert_true(any(result.returncode == 0 for result in results), f"no backup is left: {messages}")
    return "a backup survives the power loss"


if __name__ == "__main__":
    run_case(check_behaviour)
