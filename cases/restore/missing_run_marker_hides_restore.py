"""A restore from copied files must be detected although the servers once started on full file systems.

The servers start while another process has filled their file systems, which is then cleaned up. They keep running. Later the pool is
backed up with an open attempt, a rank flushes and exits, and the backup is restored by copying. The control starts with free space.
Promises: FM11, CK1; docs/operations/operations.md, "An attempt that was open at the backup cannot commit". Kind: a full file system, a restored pool.
"""

import pickle
import time

import epochstore
from harness.data_directories import mount_file_systems
from support import IS_CONTROL, assert_equal, describe_error, run_case, run_process, run_python

RANK_SOURCE = """
import pickle, sys
with pickle.loads(bytes.fromhex(sys.argv[1])) as rank:
    rank["field"][0] = 1
"""


def check_behaviour(pool):
    mount_file_systems(pool, 96)
    pool.stop_servers()
    directories = pool.list_data_directories()
    for directory in [] if IS_CONTROL else directories:
        run_process("dd", "if=/dev/zero", f"of={directory}/filler", "bs=4096")
    pool.start_servers()
    for directory in directories:
        (directory / "filler").unlink(missing_ok=True)
    time.sleep(10)
    # Without a writer_count, the coverage check alone would refuse the commit.
    attempt = pool.open_run().begin_checkpoint(1, writer_count=1)
    attempt.define("field", (2, 1024), "u8", fill_value=0)
    handle = pickle.dumps(attempt)
    attempt.flush()
    pool.stop_servers()
    for index, directory in enumerate(directories):
        run_process("cp", "-a", directory, f"backup-{index}", check=True)
    pool.start_servers()
    run_python("-c", RANK_SOURCE, handle.hex(), check=True)
    pool.stop_servers()
    for index, directory in enumerate(directories):
        run_process("find", directory, "-mindepth", 1, "-delete", check=True)
        run_process("cp", "-a", f"backup-{index}/.", directory, check=True)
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
