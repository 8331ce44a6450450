"""A backup that fails for a full disk or an outage must not be restorable, and its repetition must resume.

Meanwhile the container's team deletes the checkpoint and the array, and fails to delete the backup's snapshots.
"""

from pathlib import Path

import epochstore
from support import (
    MIB,
    assert_equal,
    assert_true,
    capture_refusal,
    is_command_refusal,
    make_values,
    run_case,
    run_process,
    verify_checkpoint,
    write_checkpoint,
)

VALUES = make_values(7, 200 * MIB)
CHECKPOINT_BYTES = 20 * MIB


def assert_incomplete(pool, disk):
    for arguments in [("verify", disk), ("restore", disk, "restored")]:
        result = pool.run_command("backup", *arguments, check=False)
        assert_true(is_command_refusal(result) and "incomplete" in result.stderr, f"{arguments} gave {result}")


def check_behaviour(pool):
    run, disk = pool.open_run(), Path("disk")
    run.open_array("large", create=True).write(0, VALUES)
    write_checkpoint(run, 1, CHECKPOINT_BYTES)
    disk.mkdir()
    run_process("mount", "-t", "tmpfs", "-o", "size=170m", "tmpfs", disk, check=True)
    result = pool.run_command("backup", "create", "run", disk, check=False)
    assert_true(is_command_refusal(result) and "No space left" in result.stderr, f"a full disk gave {result}")
    assert_incomplete(pool, disk)
    stored_bytes = sum(path.stat().st_size for path in disk.glob("*/data-??????"))
    assert_true(stored_bytes > 10 * MIB, f"only {stored_bytes} bytes are finished")
    run_process("mount", "-o", "remount,size=300m", disk, check=True)

    team = epochstore.connect(pool.create_credential("run")).container("run")
    team.delete_checkpoint(1)
    team.delete_array("large")
    for snapshot in team.list_snapshots():
        refusal = capture_refusal(
            lambda name=snapshot.name: team.delete_snapshot(name), epochstore.PermissionDeniedError
        )
        assert_true(refusal, f"the team has deleted {snapshot.name}")
    pool.kill_running_servers([3, 4, 5])
    # The outage lasts for the command's timeout of 30 s.
    result = pool.run_command("backup", "create", "run", disk, check=False)
    assert_true(is_command_refusal(result), f"an outage gave {result}")
    assert_incomplete(pool, disk)
    assert_equal([backup.state for backup in epochstore.list_backups(disk)], ["incomplete"], "states during the outage")
    pool.start_servers()
    pool.run_command("wait", "--timeout", 120)

    backup = pool.open_run().create_backup(disk)
    remaining_bytes = VALUES.nbytes + CHECKPOINT_BYTES - stored_bytes
    assert_true(backup.transferred_bytes < remaining_bytes + MIB, f"{backup} exceeds {remaining_bytes} bytes")
    assert_equal((backup.number, backup.base_number, backup.checkpoint_steps), (2, 1, []), "the following backup")
    run.pool.restore_backup(disk, "restored", number=1)
    restored = pool.open_run("restored")
    assert_true(restored.open_array("large").read().value == VALUES.tobytes(), "the array differs")
    verify_checkpoint(restored, 1)
    return f"the backup resumed after {stored_bytes} bytes"


if __name__ == "__main__":
    run_case(check_behaviour, needs_mount_namespace=True)
