"""A pool that was upgraded on full file systems must serve after every later restart too.

The earlier release writes arrays, and another process fills the file systems. The first start of this release uses the spare file.
The former head has only live fragments, so nothing is freed, and the next start finds no segment, although the new head is almost
empty. The control leaves the free space.
Promises: LI3, LI6, UP1. Kind: full file systems, an upgrade and a restart. It needs EPOCHSTORE_FORMAT_3_BINARY.
"""

import os
import shutil
import time
from pathlib import Path

from harness.servers import ServerProcesses
from support import IS_CONTROL, MIB, assert_true, describe_process, run_case, run_process


def check_behaviour(pool):
    servers, indexes = ServerProcesses(pool, os.environ["EPOCHSTORE_FORMAT_3_BINARY"]), range(6)
    servers.run_command("cluster", "start", "--dir", pool.directory, "--servers", 6)
    servers.run_command("cluster", "stop", "--dir", pool.directory)
    for directory in pool.list_data_directories():
        original_directory = directory.rename(directory.with_name("original"))
        directory.mkdir()
        run_process("mount", "-t", "tmpfs", "-o", "size=96m,mode=700", "tmpfs", directory, check=True)
        shutil.copytree(original_directory, directory, dirs_exist_ok=True)
    servers.start_servers(indexes)
    servers.run_command("wait", "--all-up", "--timeout", 60)
    servers.run_command("container", "create", "run")
    Path("input").write_bytes(os.urandom(MIB))
    for index in range(82):
        servers.run_command("put", f"run/array-{index}", "input")
    servers.stop_servers()
    for directory in [] if IS_CONTROL else pool.list_data_directories():
        run_process("dd", "if=/dev/zero", f"of={directory}/filler", "bs=4096")
    servers.binary = "epochstore"
    for start_index in range(3):
        servers.start_servers(indexes)
        result = servers.run_command("wait", "--all-up", "--timeout", 30, check=False)
        assert_true(result.returncode == 0, f"start {start_index + 1} of this release: {describe_process(result)}")
        time.sleep(8)
        servers.stop_servers()
    return "the pool serves after three starts"


if __name__ == "__main__":
    run_case(check_behaviour, creates_cluster=False, needs_mount_namespace=True)
