"""A restore must be detected although the file systems were full from an earlier restore until the backup.

The pool is backed up with an open attempt, a rank flushes and exits, and the backup is restored. The control starts with free space.
Promises: FM11, CK1; docs/operations/operations.md, "An attempt that was open at the backup cannot commit". Kind: full file systems, a restored pool.
"""

import pickle

from missing_run_marker_hides_restore import RANK_SOURCE

import epochstore
from harness.data_directories import mount_file_systems
from support import IS_CONTROL, assert_equal, describe_error, run_case, run_process, run_python


def copy_to_backup(pool, name):
    for directory in pool.list_data_directories():
        run_process("cp", "-a", directory, directory.with_name(name), check=True)


def restore_backup(pool, name):
    for directory in pool.list_data_directories():
        run_process("find", directory, "-mindepth", 1, "-delete", check=True)
        run_process("cp", "-a", f"{directory.with_name(name)}/.", directory, check=True)


def check_behaviour(pool):
    mount_file_systems(pool, 96)
    pool.run_command("container", "create", "run")
    pool.stop_servers()
    copy_to_backup(pool, "first")
    restore_backup(pool, "first")
    filler_paths = [] if IS_CONTROL else [directory / "filler" for directory in pool.list_data_directories()]
    for path in filler_paths:
        run_process("dd", "if=/dev/zero", f"of={path}", "bs=4096")
    pool.start_servers()
    # Without a writer_count, the coverage check alone would refuse the commit.
    attempt = pool.open_run().begin_checkpoint(1, writer_count=1)
    attempt.define("field", (2, 1024), "u8", fill_value=0)
    handle = pickle.dumps(attempt)
    attempt.flush()
    pool.stop_servers()
    for path in filler_paths:
        path.unlink()
    copy_to_backup(pool, "second")
    pool.start_servers()
    run_python("-c", RANK_SOURCE, handle.hex(), check=True)
    pool.stop_servers()
    restore_backup(pool, "second")
    pool.start_servers()
    try:
        attempt["field"][1] = 2
        attempt.commit()
        with pool.open_run().open_checkpoint() as checkpoint:
            values = checkpoint["field"][:, 0].tolist()
    except epochstore.Error as error:
        return f"the loss is reported with {describe_error(error)}"
    assert_equal(values, [1, 2], "the rows of the committed checkpoint")
    return "the checkpoint has both rows"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=5, needs_mount_namespace=True)
