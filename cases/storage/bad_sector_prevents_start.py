"""A server must start and join the pool although one block of its disk is permanently unreadable (FM8, FM12, OP10).

The block is the first of the newest segment, which recovery reads. Its contents are redundant in the pool.
Kind: one bad sector. The server exits at every start until an operator moves the file. The control has no bad sector.
"""

import fcntl
import struct

from harness.block_devices import FaultyDisk
from harness.data_directories import move_target
from harness.namespaces import enter_mount_namespace
from storage_support import run_wait
from support import IS_CONTROL, MIB, assert_true, run_case, verify_checkpoint, write_checkpoint

FS_IOC_FIEMAP = 0xC020660B
FAULTY_SERVER = 0
START_COUNT = 3


def get_physical_offset(path):
    """Return the offset of the file's first byte on its block device."""
    buffer = bytearray(struct.pack("QQIIII", 0, 4096, 1, 0, 1, 0) + bytes(56))
    with open(path, "rb") as file:
        fcntl.ioctl(file, FS_IOC_FIEMAP, buffer)
    return struct.unpack_from("Q", buffer, 40)[0]


def check_behaviour(pool):
    pool.create_cluster()
    pool.stop_servers()
    disk = FaultyDisk("disk", size_mib=512)
    directory = move_target(pool, FAULTY_SERVER, 0, disk.mount_point)
    pool.start_servers()
    write_checkpoint(pool.open_run(), 1, 32 * MIB)
    pool.kill_server(FAULTY_SERVER)
    if not IS_CONTROL:
        offset = get_physical_offset(max(directory.glob("segment-*"), key=lambda path: path.stat().st_mtime_ns))
        disk.set_faults(bad_start=offset, bad_end=offset + 4096)
    for _ in range(START_COUNT):
        if pool.start_servers("--timeout", 20, check=False).returncode == 0:
            break
    last_line = pool.read_log(FAULTY_SERVER).splitlines()[-1]
    assert_true(pool.is_server_running(FAULTY_SERVER), f"the server has exited at {START_COUNT} starts: {last_line}")
    assert_true(run_wait(pool, 60, "--all-up"), f"the server runs, but `wait --all-up` does not succeed: {last_line}")
    verify_checkpoint(pool.open_run(), 1)
    return "the server has joined the pool, and redundancy is complete"


if __name__ == "__main__":
    enter_mount_namespace()
    run_case(check_behaviour, creates_cluster=False)
