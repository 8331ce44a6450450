"""On ext4 without creation times, an attempt must fail if a restore has lost a finished rank's flush.

The run marker of 0.5.0 then stores its inode number. Each start frees the previous marker's inode, so the number alternates
between two values, and a marker that is restored in place after an even count of starts matches.
Promises: FM11, CK1. Kind: an inode number taken as a unique identity. CASE_CONTROL=1 uses inodes of 256 bytes.
"""

import pickle
import time

import epochstore
from harness.block_devices import mount_new_file_system
from harness.data_directories import move_target
from harness.namespaces import enter_mount_namespace
from support import IS_CONTROL, assert_equal, describe_error, run_case, run_process, run_python

RANK_SOURCE = """
import pickle, sys
with pickle.loads(bytes.fromhex(sys.argv[1])) as rank:
    rank["field"][0] = 1
"""


def check_behaviour(pool):
    pool.stop_servers()
    format_command = f"mkfs.ext4 -q -b 4096 -I {256 if IS_CONTROL else 128}"
    directories = [
        move_target(pool, index, 0, mount_new_file_system(f"disk-{index}", 128, format_command))
        for index in range(pool.server_count)
    ]
    pool.start_servers()
    # Without a writer_count, the coverage check alone would refuse the commit.
    attempt = pool.open_run().begin_checkpoint(1, writer_count=1)
    attempt.define("field", (2, 1024), "u8", fill_value=0)
    handle = pickle.dumps(attempt)
    time.sleep(1)
    pool.stop_servers()
    for index, directory in enumerate(directories):
        run_process("cp", "-a", directory, f"backup-{index}", check=True)
    for arguments in (("-c", RANK_SOURCE, handle.hex()), ("-c", "pass")):
        pool.start_servers()
        run_python(*arguments, check=True)
        time.sleep(1)
        pool.stop_servers()
    for index, directory in enumerate(directories):
        run_process("cp", "-a", "--no-target-directory", f"backup-{index}", directory, check=True)
    pool.start_servers()
    try:
        attempt["field"][1] = 2
        attempt.commit()
    except epochstore.ConditionFailedError as error:
        return f"the loss is reported with {describe_error(error)}"
    with pool.open_run().open_checkpoint() as checkpoint:
        assert_equal(checkpoint["field"][:, 0].tolist(), [1, 2], "the rows of the committed checkpoint")
    return "the checkpoint has both rows"


if __name__ == "__main__":
    enter_mount_namespace()
    run_case(check_behaviour, server_count=5)
