"""Calls for which the kernel uses its cached size or names, and requests that resemble those of another call."""

from __future__ import annotations

import fcntl
import mmap
import os
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

import epochstore
import test_mount
from harness.process_faults import pause_servers
from local_pool import start_local_pool
from test_mount import CAN_UNSHARE, OTHER_NAMESPACE_PREFIX, SERVER_COUNT, mount_container, wait_until

pytestmark = test_mount.pytestmark


@pytest.fixture(params=["traceable", "untraceable"])
def mounts(request: pytest.FixtureRequest, run: epochstore.Run, tmp_path: Path) -> Iterator[tuple[Path, Path]]:
    if request.param == "untraceable" and not CAN_UNSHARE:
        pytest.skip("creating a PID namespace needs CAP_SYS_ADMIN")
    prefix = OTHER_NAMESPACE_PREFIX if request.param == "untraceable" else ()
    with (
        mount_container(run, tmp_path / "first", prefix=prefix) as first,
        mount_container(run, tmp_path / "second") as second,
    ):
        yield first, second


def read_kernel_size(descriptor: int) -> int:
    """Return the size at which `lseek` ends if the kernel ignores its reply."""
    command = ["stat", "--cached=always", "--format=%s", "-"]
    return int(subprocess.check_output(command, stdin=descriptor))


def test_sync_updates_the_kernel_size_without_a_reply(mounts: tuple[Path, Path]) -> None:
    first, second = mounts
    with (first / "file").open("wb", buffering=0) as file:
        for expected in (5000, 10, 70, 0):
            os.truncate(second / "file", expected)
            os.fsync(file)
            assert read_kernel_size(file.fileno()) == file.seek(0, os.SEEK_END) == expected


def test_truncation_to_a_former_size_succeeds(mounts: tuple[Path, Path]) -> None:
    first, second = mounts
    with (first / "file").open("wb", buffering=0) as file:
        (second / "file").write_bytes(b"data")
        os.ftruncate(file.fileno(), 0)
        assert (second / "file").read_bytes() == b""
        file.write(b"long contents")
        (first / "file").unlink()
        file.truncate(4)
        assert file.seek(0, os.SEEK_END) == 4


def test_write_after_a_short_one_from_the_same_buffer_is_stored(tmp_path: Path) -> None:
    expected = b"b" * (8 << 20)
    with (
        start_local_pool(SERVER_COUNT) as local_pool,
        mount_container(
            epochstore.connect(local_pool.pool_path).container("run", create=True), tmp_path / "mount"
        ) as directory,
        (directory / "file").open("wb", buffering=0) as file,
        (tmp_path / "source").open("w+b", buffering=0) as source,
        ThreadPoolExecutor(1) as executor,
    ):
        source.write(b"a" * len(expected))
        buffer = mmap.mmap(source.fileno(), 0, prot=mmap.PROT_READ)
        with pause_servers(local_pool):
            short_write = executor.submit(file.write, buffer)
            time.sleep(0.8)
            source.truncate(2 << 20)
        offset = short_write.result()
        os.pwrite(source.fileno(), expected, 0)
        assert executor.submit(file.write, buffer).result() == len(expected)
        stored = (directory / "file").read_bytes()[offset:]
        assert len(stored) == stored.count(b"b") == len(expected)


def test_restored_directory_keeps_its_inode_number(run: epochstore.Run, mounts: tuple[Path, Path]) -> None:
    directory = mounts[0] / "directory"
    directory.mkdir()
    expected = directory.stat().st_ino
    run.create_snapshot("before")
    descriptor = os.open(directory, os.O_RDONLY)
    directory.rmdir()
    run.roll_back("before")
    (directory / "file").touch()
    assert (directory.stat().st_ino, [path.name for path in directory.iterdir()]) == (expected, ["file"])
    os.close(descriptor)


def test_file_that_another_host_renamed_keeps_its_locks_and_size(run: epochstore.Run, tmp_path: Path) -> None:
    with (
        mount_container(run, tmp_path / "first", "--local-locks") as first,
        mount_container(run, tmp_path / "second") as second,
        (first / "a").open("wb", buffering=0) as file,
    ):
        file.write(b"contents")
        fcntl.flock(file, fcntl.LOCK_EX)
        (second / "a").rename(second / "b")
        assert (first / "b").stat().st_ino == os.fstat(file.fileno()).st_ino
        with (first / "b").open("rb") as other_file, pytest.raises(BlockingIOError):
            fcntl.flock(other_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        (second / "b").rename(second / "c")
        (first / "c").chmod(0o600)
        os.truncate(first / "c", 3)
        assert (read_kernel_size(file.fileno()), os.fstat(file.fileno()).st_mode & 0o777) == (3, 0o600)


def test_open_directory_follows_the_moves_of_another_host(mounts: tuple[Path, Path]) -> None:
    first, second = mounts
    (first / "queued/job/output").mkdir(parents=True)
    descriptor = os.open(first / "queued/job/output", os.O_PATH)
    for source, target in (("queued/job", "running/job"), ("running/job", "running/renamed"), ("running", "done/all")):
        (second / target).parent.mkdir(exist_ok=True)
        (second / source).rename(second / target)
        (output_path,) = second.glob("**/output")
        expected = first / output_path.relative_to(second)
        wait_until(lambda expected=expected: Path(f"/proc/self/fd/{descriptor}").readlink() == expected)  # type: ignore[misc]
        assert os.stat("../..", dir_fd=descriptor).st_ino == output_path.parent.parent.stat().st_ino
    os.close(descriptor)
