"""On a device with logical blocks of 16 KiB, a server must work, or name the alignment that it does not support.

It needs Linux 6.15 or later for the loop device.
Promises: FM8, and the README's "a file system with direct I/O". Kind: a fixed alignment for direct I/O.
CASE_CONTROL=1 uses logical blocks of 4 KiB under the same file system.
"""

import re

from harness.block_devices import mount_new_file_system
from harness.namespaces import enter_mount_namespace
from support import IS_CONTROL, MIB, assert_true, describe_process, run_case, verify_checkpoint, write_checkpoint


def check_behaviour(pool):
    mount_new_file_system("pool", 900, "mkfs.xfs -q -b size=16384 -s size=16384", 4096 if IS_CONTROL else 16384)
    try:
        result = pool.start_servers("--servers", pool.server_count, check=False)
        if result.returncode != 0:
            assert_true(re.search("16384|16 KiB|alignment", result.stderr), describe_process(result))
            return "the error names the alignment"
        write_checkpoint(pool.open_run(), 1, 8 * MIB)
        verify_checkpoint(pool.open_run(), 1)
        return "the pool serves"
    finally:
        # run.py does not see the cluster's files in this mount namespace.
        pool.run_command("cluster", "stop", "--dir", pool.directory, check=False)


if __name__ == "__main__":
    enter_mount_namespace()
    run_case(check_behaviour, server_count=5, creates_cluster=False)
