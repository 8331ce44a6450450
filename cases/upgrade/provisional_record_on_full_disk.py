"""At an upgrade, a server must not take its own disk out of service because that is full and was attached to another host.

The second disks of three servers have one free block each, and are attached to the wrong hosts. Those refuse them, and they are returned.
The control leaves two free blocks. It needs EPOCHSTORE_FORMAT_3_BINARY.
Promises: OP11, UP1. Kind: an operator's mistake, and full file systems.
"""

import os
import shutil
import time

from harness.servers import ServerProcesses
from support import IS_CONTROL, MIB, assert_true, run_case, run_process, wait_until

MOVED_INDEXES = [1, 2, 3]
CONTENTS = "0123456789abcdef" * 2 * MIB
BLOCK_BYTES = 4096


def check_behaviour(pool):
    servers, indexes = ServerProcesses(pool, os.environ["EPOCHSTORE_FORMAT_3_BINARY"]), range(pool.server_count)
    options = ("--servers", pool.server_count, "--targets", 2, "--groups", 1, "--capacity", "64MiB")
    servers.run_command("cluster", "start", "--dir", pool.directory, *options)
    servers.run_command("container", "create", "run")
    servers.run_command("put", "run/array", "-", input=CONTENTS)
    # A server stores a new pool map within 3 s.
    time.sleep(4)
    servers.run_command("cluster", "stop", "--dir", pool.directory)
    directories = {index: servers.list_directories(index) for index in MOVED_INDEXES}
    for _, directory in directories.values():
        original_directory, filler_path = directory.rename(directory.with_name("original")), directory / "filler"
        directory.mkdir()
        run_process("mount", "-t", "tmpfs", "-o", "size=96m,mode=700", "tmpfs", directory, check=True)
        shutil.copytree(original_directory, directory, dirs_exist_ok=True)
        run_process("dd", "if=/dev/zero", f"of={filler_path}", f"bs={BLOCK_BYTES}")
        os.truncate(filler_path, filler_path.stat().st_size - BLOCK_BYTES * (2 if IS_CONTROL else 1))
    for index, owner_index in zip(MOVED_INDEXES, MOVED_INDEXES[1:] + MOVED_INDEXES[:1]):
        servers.update_configuration(index, directories=[directories[index][0], directories[owner_index][1]])
    servers = ServerProcesses(pool)
    servers.start_servers(indexes)
    wait_until(lambda: servers.list_exited_servers() == MOVED_INDEXES, timeout_seconds=60)
    servers.stop_servers()
    for index in MOVED_INDEXES:
        servers.update_configuration(index, directories=directories[index])
    servers.start_servers(indexes)
    servers.run_command("wait", "--all-up", "--timeout", 90, check=False)
    failed_indexes = [index for index in indexes if "a device has failed" in servers.read_log(index)]
    label = f"servers with a failed device: {failed_indexes}"
    result = servers.run_command("get", "run/array", check=False)
    assert_true(result.stdout == CONTENTS, f"{label}; `get run/array` has stderr={result.stderr!r}")
    assert_true(not failed_indexes, label)
    return label


if __name__ == "__main__":
    run_case(check_behaviour, server_count=6, creates_cluster=False, needs_mount_namespace=True)
