"""Moves, reverts and damages the data directories of servers."""

import os
import random
import shutil
from collections.abc import Sequence
from pathlib import Path

from harness.pool import LocalPool, PoolDirectory
from harness.processes import run_command

CORRUPT_BYTES_PER_FILE = 20
SAVED_DIRECTORY_NAME = "old-data"


def save_disk(pool: PoolDirectory, index: int) -> None:
    """Copy the data directory of an idle server, as a volume snapshot would."""
    directory = pool.get_server_directory(index)
    run_command("cp", "-a", "--sparse=always", directory / "data", directory / SAVED_DIRECTORY_NAME)


def erase_disk(pool: PoolDirectory, index: int) -> None:
    shutil.rmtree(pool.get_server_directory(index) / "data")


def restore_disk(pool: PoolDirectory, index: int) -> None:
    """Give a stopped server the data directory that `save_disk` copied."""
    erase_disk(pool, index)
    directory = pool.get_server_directory(index)
    (directory / SAVED_DIRECTORY_NAME).rename(directory / "data")


def corrupt_disk(pool: PoolDirectory, index: int, generator: random.Random) -> None:
    """Invert CORRUPT_BYTES_PER_FILE bytes of each segment."""
    for path in sorted(pool.get_server_directory(index).glob("data/segment-*")):
        with path.open("r+b") as file:
            size = path.stat().st_size
            for offset in generator.sample(range(size), min(size, CORRUPT_BYTES_PER_FILE)):
                os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 0xFF]), offset)


def rotate_directories(directories: Sequence[Path]) -> None:
    """Give each directory the contents of the next."""
    temporary_directory = directories[0].rename(directories[0].with_name("detached"))
    for destination, source in zip(directories, [*directories[1:], temporary_directory], strict=True):
        source.rename(destination)


def move_target(pool: PoolDirectory, index: int, target_index: int, mount_point: Path) -> Path:
    """Move one data directory of a stopped server below `mount_point`, and return its new path."""
    old_directory, new_directory = pool.list_directories(index)[target_index], mount_point / "epochstore"
    shutil.copytree(old_directory, new_directory)
    shutil.rmtree(old_directory)
    run_command("sync", "-f", new_directory)
    directories = pool.load_configuration(index)["directories"]
    directories[target_index] = new_directory
    pool.update_configuration(index, directories=directories)
    return new_directory


def mount_file_systems(pool: LocalPool, size_mib: int) -> None:
    """Restart each server with its data on a tmpfs of its own. This needs a private mount namespace."""
    pool.stop_servers()
    for data_directory in pool.list_data_directories():
        original_directory = data_directory.rename(data_directory.with_name("original"))
        data_directory.mkdir()
        run_command("mount", "-t", "tmpfs", "-o", f"size={size_mib}m,mode=700", "tmpfs", data_directory)
        shutil.copytree(original_directory, data_directory, dirs_exist_ok=True)
    pool.start_servers()


def fill_file_system(mount_point: Path) -> Path:
    """Allocate all free blocks, as another process would, and return the path of that file."""
    path = mount_point / "other_process"
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT)
    chunk_bytes = 64 << 20
    while chunk_bytes >= 4096:
        try:
            os.posix_fallocate(descriptor, os.fstat(descriptor).st_size, chunk_bytes)
        except OSError:
            chunk_bytes //= 2
    os.close(descriptor)
    return path
