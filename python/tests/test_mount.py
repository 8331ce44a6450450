"""`epochstore mount` with unmodified programs. Two mounts of one container stand for two hosts."""

from __future__ import annotations

import contextlib
import errno
import fcntl
import mmap
import os
import random
import shutil
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import h5py
import numpy as np
import pytest
import xarray

import epochstore
from epochstore.files import FileSystem
from local_pool import BINARY_PATH

pytestmark = pytest.mark.skipif(
    not os.access("/dev/fuse", os.R_OK | os.W_OK) or (os.geteuid() != 0 and not shutil.which("fusermount3")),
    reason="mounting needs access to /dev/fuse, and root or fusermount3",
)


@contextlib.contextmanager
def mount_container(run: epochstore.Run, directory: Path, *options: str) -> Iterator[Path]:
    directory.mkdir()
    command = [BINARY_PATH, "--pool", run.pool.path, "mount", run.name, directory, *options]
    log_path = directory.with_suffix(".log")
    with log_path.open("wb") as log:
        process = subprocess.Popen(command, stderr=log)
    try:
        while not directory.is_mount():
            if process.poll() is not None and "Operation not permitted" in log_path.read_text():
                pytest.skip(f"this host does not permit FUSE mounts: {log_path.read_text()}")
            assert process.returncode is None, log_path.read_text()
            time.sleep(0.01)
        yield directory
    finally:
        process.terminate()
        process.wait()
    assert process.returncode == 0, log_path.read_text()
    assert str(directory) not in Path("/proc/self/mountinfo").read_text()


@pytest.fixture
def first(run: epochstore.Run, tmp_path: Path) -> Iterator[Path]:
    with mount_container(run, tmp_path / "first") as directory:
        yield directory


@pytest.fixture
def second(run: epochstore.Run, tmp_path: Path) -> Iterator[Path]:
    with mount_container(run, tmp_path / "second") as directory:
        yield directory


def test_command_line_tools_preserve_a_tree(first: Path, second: Path, tmp_path: Path) -> None:
    source = tmp_path / "source"
    (source / "nested/empty").mkdir(parents=True)
    for size in (0, 1, 4097, 9_000_000):
        (source / f"nested/file {size}").write_bytes(random.Random(size).randbytes(size))
    (source / os.fsdecode(b"latin-\xe9")).touch(0o700)
    (source / "link").symlink_to("nested/file 1")
    os.utime(source / "nested/file 1", (1e9, 1e9))
    script = """
        list_tree() { (cd "$1" && find . -printf '%p %y %m %Ts %l\\n' | sort); }
        cp -r source first/copy
        mv second/copy second/moved
        diff -r source first/moved
        tar -c source | tar -x -C first
        cp -a first/source second/archive
        diff -r source first/archive
        diff <(list_tree source) <(list_tree first/archive)
        if command -v rsync; then
            rsync -a source/ first/moved
            test -z "$(rsync -aic source/ second/moved)"
        fi
        ls -lR second
        df first
        rm -r first/*
    """
    subprocess.run(["bash", "-euxo", "pipefail", "-c", script], cwd=tmp_path, check=True)
    assert list(second.iterdir()) == []


def test_open_sees_what_another_host_has_closed(first: Path, second: Path) -> None:
    assert not (second / "file").exists()
    for seed, size in enumerate((5000, 5000, 3_000_000, 10, 0, 70_000)):
        expected = random.Random(seed).randbytes(size)
        (first / "file").write_bytes(expected)
        assert (second / "file").read_bytes() == expected
    for index in range(4):
        with ((first, second)[index % 2] / "log").open("a") as log:
            log.write(str(index))
    assert (first / "log").read_text() == "0123"
    (first / "log").replace(first / "file")
    assert (second / "file").read_text() == "0123"


def test_hosts_create_one_file_and_write_disjoint_bytes_of_one_page(first: Path, second: Path) -> None:
    writer_count = 8

    def write_bytes(name: str, writer_index: int) -> None:
        descriptor = os.open((first, second)[writer_index % 2] / name, os.O_RDWR | os.O_CREAT)
        for offset in range(writer_index, 256, writer_count):
            os.pwrite(descriptor, bytes([offset]), offset)
            if offset < writer_count:
                assert os.pread(descriptor, 4096, 0)[offset] == offset
        os.close(descriptor)

    with ThreadPoolExecutor(writer_count) as executor:
        for name in "abcde":
            list(executor.map(write_bytes, name * writer_count, range(writer_count)))
            assert (first / name).read_bytes() == (second / name).read_bytes() == bytes(range(256))


def test_processes_of_one_host_see_unsynced_writes(first: Path) -> None:
    with (first / "file").open("wb", buffering=0) as writer, (first / "file").open("rb", buffering=0) as reader:
        for expected in (b"first", b"later", b"the longest"):
            os.pwrite(writer.fileno(), expected, 0)
            assert (first / "file").stat().st_size == len(expected)
            assert os.pread(reader.fileno(), 100, 0) == expected


def test_scientific_formats_round_trip(first: Path, second: Path) -> None:
    values = np.random.default_rng(1).random((300, 500))
    expected = xarray.Dataset({"temperature": (("y", "x"), values)})
    for file_format in ("NETCDF4", "NETCDF3_64BIT"):
        expected.to_netcdf(first / "state.nc", format=file_format, engine="netcdf4")
        xarray.testing.assert_identical(xarray.load_dataset(second / "state.nc", engine="netcdf4"), expected)
    with h5py.File(first / "state.h5", "w") as file:
        file.create_dataset("values", data=values, chunks=(10, 50))
    with h5py.File(second / "state.h5", "r+") as file:
        file["values"][7] = values[7] = 1
    with h5py.File(first / "state.h5") as file:
        np.save(first / "state.npy", file["values"])
    np.testing.assert_array_equal(np.load(second / "state.npy", mmap_mode="r"), values)


def test_unsupported_calls_fail(first: Path) -> None:
    path = first / "file"
    path.write_bytes(b"data")
    with path.open("r+b", buffering=0) as file:
        for expected_errno, call in [
            (errno.EPERM, lambda: os.link(path, first / "link")),
            (errno.EPERM, lambda: os.mkfifo(first / "fifo")),
            (errno.ENOSYS, lambda: fcntl.flock(file, fcntl.LOCK_EX)),
            (errno.ENOSYS, lambda: fcntl.lockf(file, fcntl.LOCK_EX)),
            (errno.ENODEV, lambda: mmap.mmap(file.fileno(), 4)),
            (errno.EOPNOTSUPP, lambda: os.setxattr(path, "user.name", b"value")),
            (errno.EOPNOTSUPP, lambda: os.open(first, os.O_TMPFILE | os.O_RDWR)),
            (errno.ENAMETOOLONG, (first / ("n" * 256)).touch),
            (errno.ESTALE, lambda: (path.unlink(), file.read(4))),
        ]:
            with pytest.raises(OSError) as raised:
                call()
            assert raised.value.errno == expected_errno


def test_snapshot_is_frozen_and_named_in_mountinfo(run: epochstore.Run, first: Path, tmp_path: Path) -> None:
    (first / "directory").mkdir()
    (first / "directory/file").write_text("old")
    run.create_snapshot("step 1")
    shutil.rmtree(first / "directory")
    with mount_container(run, tmp_path / "frozen", "--snapshot", "step 1") as frozen:
        assert (frozen / "directory/file").read_text() == "old"
        with pytest.raises(OSError, match="Read-only"):
            (frozen / "new").touch()
        (line,) = [line for line in Path("/proc/self/mountinfo").read_text().splitlines() if f" {frozen} " in line]
        file_system_type, source, options = line.partition(" - ")[2].split()
        assert (file_system_type, source.partition("/")[2]) == ("fuse.epochstore", f"{run.name}@step%201")
        assert "allow_other" not in options


def test_termination_stores_writes_to_open_files(run: epochstore.Run, tmp_path: Path) -> None:
    with mount_container(run, tmp_path / "busy") as directory:
        descriptor = os.open(directory / "file", os.O_WRONLY | os.O_CREAT)
        os.write(descriptor, b"queued")
    with pytest.raises(OSError):
        os.close(descriptor)
    assert FileSystem(run).cat_file("file") == b"queued"
