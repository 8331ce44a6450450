"""File systems on loop devices, with injectable faults. They need root, /dev/fuse and a private mount namespace."""

import os
import signal
import struct
import subprocess
import time
from collections.abc import Sequence
from pathlib import Path

from harness.assertions import assert_true, wait_until
from harness.compilers import compile_harness_source
from harness.namespaces import CLONE_NEWNS, check_system_call, libc, open_original_mount_namespace
from harness.pool import LocalPool
from harness.processes import run_command, run_process

MODE_NORMAL, MODE_FAIL, MODE_HANG = 0, 1, 2


def mount_new_file_system(name: str, size_mib: int, format_command: str, sector_bytes: int = 512) -> Path:
    """Return the mount point. The loop device is released with the mount namespace."""
    mount_point, image_path = Path(name).absolute(), Path(f"{name}.image")
    mount_point.mkdir()
    run_command("truncate", f"--size={size_mib}M", image_path)
    device = run_command("losetup", "--find", "--show", "--sector-size", sector_bytes, image_path).strip()
    try:
        run_command(*format_command.split(), device)
        run_command("mount", device, mount_point)
    finally:
        run_process("losetup", "--detach", device)
    return mount_point


class FaultyDisk:
    """A file system at `mount_point` whose backing file block_server.c serves. It fails, delays or reverts requests.

    A nonzero `seed` fixes the choice of lost sectors.
    """

    # The fields of `struct control` in block_server.c.
    CONTROL_FIELDS = (
        "read_mode",
        "write_mode",
        "is_power_lost",
        "bad_start",
        "bad_end",
        "flush_delay_microseconds",
        "is_loss_total",
        "failed_read_count",
    )

    def __init__(
        self, name: str, size_mib: int = 256, file_system: str = "ext4", inode_count: int = 16384, seed: int = 0
    ) -> None:
        self.directory = Path("disks", name).absolute()
        self.mount_point, self.file_system = self.directory / "mount", file_system
        self.mount_point.mkdir(parents=True)
        image_path, self.device_path = self.directory / "image", self.directory / "device"
        self.device_path.touch()
        image_path.touch()
        os.truncate(image_path, size_mib << 20)
        ext4_options = ["-b", "4096", "-m", "0", "-N", inode_count, "-E", "lazy_itable_init=0,lazy_journal_init=0"]
        run_command(f"mkfs.{file_system}", "-q", *(ext4_options if file_system == "ext4" else []), image_path)
        (self.directory / "control").write_bytes(bytes(4096))
        self.control_descriptor = os.open(self.directory / "control", os.O_RDWR)
        program_path = Path("block_server").absolute()
        if not program_path.exists():
            compile_harness_source("block_server.c", program_path.name, "-O2")
        descriptor = os.open("/dev/fuse", os.O_RDWR)
        mount_options = f"fd={descriptor},rootmode=100600,user_id=0,group_id=0,allow_other".encode()
        check_system_call(libc.mount(b"disk", bytes(self.device_path), b"fuse", 0, mount_options), "mount")
        # Outside the namespace, its exit never waits for an unmount that needs it.
        namespace_descriptor = open_original_mount_namespace()
        self.process = subprocess.Popen(
            [program_path, str(descriptor), image_path, self.directory / "control", str(seed)],
            pass_fds=[descriptor],
            preexec_fn=lambda: libc.setns(namespace_descriptor, CLONE_NEWNS),
        )
        os.close(descriptor)
        self.mount_file_system()

    def mount_file_system(self) -> None:
        run_command("mount", "-t", self.file_system, "-o", "loop", self.device_path, self.mount_point)

    def unmount_file_system(self) -> bool:
        return wait_until(lambda: run_process("umount", self.mount_point).returncode == 0, timeout_seconds=20)

    def set_faults(self, **values: int) -> None:
        for name, value in values.items():
            os.pwrite(self.control_descriptor, struct.pack("q", value), 8 * self.CONTROL_FIELDS.index(name))

    def clear_faults(self) -> None:
        self.set_faults(**dict.fromkeys(self.CONTROL_FIELDS[:-1], 0))

    def count_failed_reads(self) -> int:
        offset = 8 * self.CONTROL_FIELDS.index("failed_read_count")
        return int(struct.unpack("q", os.pread(self.control_descriptor, 8, offset))[0])


def cut_power(pool: LocalPool, disks: Sequence[FaultyDisk]) -> None:
    """Kill all servers, revert unflushed writes of `disks`, and mount them again."""
    indexes = range(pool.server_count)
    pool.signal_servers(indexes, signal.SIGSTOP)
    for disk in disks:
        disk.set_faults(is_power_lost=1)
    pool.signal_servers(indexes, signal.SIGKILL)
    wait_until(lambda: not any(map(pool.is_server_running, indexes)), timeout_seconds=10)
    for disk in disks:
        assert_true(disk.unmount_file_system(), "unexpected failure of an unmount")
        # The loop device is detached after the unmount, and may still send requests.
        time.sleep(0.5)
        disk.clear_faults()
        disk.mount_file_system()
