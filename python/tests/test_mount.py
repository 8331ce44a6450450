"""`epochstore mount` with unmodified programs. Two mounts of one container stand for two hosts."""

from __future__ import annotations

import contextlib
import ctypes
import errno
import fcntl
import itertools
import mmap
import os
import random
import shutil
import signal
import stat
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import h5py
import numpy as np
import pytest
import xarray

import epochstore
from epochstore.files import FileSystem
from harness import assertions
from harness.process_faults import pause_servers
from local_pool import BINARY_PATH, LocalPool, start_local_pool

SERVER_COUNT = 6
# A mount after this command cannot see its callers.
OTHER_NAMESPACE_PREFIX = ("unshare", "--pid", "--fork")
CAN_UNSHARE = (
    subprocess.run(["sh", "-c", "unshare --pid --fork true"], capture_output=True, check=False).returncode == 0
)

pytestmark = pytest.mark.skipif(
    not os.access("/dev/fuse", os.R_OK | os.W_OK) or (os.geteuid() != 0 and not shutil.which("fusermount3")),
    reason="mounting needs access to /dev/fuse, and root or fusermount3",
)


@contextlib.contextmanager
def mount_container(run: epochstore.Run, directory: Path, *options: str, prefix: Sequence[str] = ()) -> Iterator[Path]:
    directory.mkdir()
    command = [*prefix, BINARY_PATH, "--pool", run.pool.path, "mount", run.name, directory, *options]
    log_path = directory.with_suffix(".log")
    with log_path.open("wb") as log:
        process = subprocess.Popen(command, stderr=log, process_group=0)
    try:
        while not directory.is_mount():
            if process.poll() is not None and "Operation not permitted" in log_path.read_text():
                pytest.skip(f"this host does not permit FUSE mounts: {log_path.read_text()}")
            assert process.returncode is None, log_path.read_text()
            time.sleep(0.01)
        yield directory
    finally:
        if process.poll() is None:
            # `unshare` forwards no signal.
            os.killpg(process.pid, signal.SIGTERM)
        process.wait()
    assert process.returncode == 0, log_path.read_text()
    assert str(directory) not in Path("/proc/self/mountinfo").read_text()


def wait_until(condition: Callable[[], object]) -> None:
    assert assertions.wait_until(condition, 60, poll_seconds=0.02), "the condition is still false after timeout=60 s"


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


def test_unsupported_calls_fail(first: Path, second: Path) -> None:
    path = first / "file"
    path.write_bytes(b"data")
    with path.open("r+b", buffering=0) as file:
        for expected_errno, call in [
            (errno.EPERM, lambda: os.link(path, first / "link")),
            (errno.EPERM, lambda: os.mkfifo(first / "fifo")),
            (errno.ENOSYS, lambda: fcntl.flock(file, fcntl.LOCK_EX)),
            (errno.ENOSYS, lambda: fcntl.lockf(file, fcntl.LOCK_EX)),
            (errno.EOPNOTSUPP, lambda: os.setxattr(path, "user.name", b"value")),
            (errno.EOPNOTSUPP, lambda: os.open(first, os.O_TMPFILE | os.O_RDWR)),
            (errno.ENAMETOOLONG, (first / ("n" * 256)).touch),
            (errno.ESTALE, lambda: ((second / "file").unlink(), file.read(4))),
        ]:
            with pytest.raises(OSError) as raised:
                call()
            assert raised.value.errno == expected_errno


def test_snapshot_is_frozen_and_named_in_mountinfo(run: epochstore.Run, first: Path, tmp_path: Path) -> None:
    (first / "directory").mkdir()
    (first / "directory/file").write_text("old")
    snapshot = run.create_snapshot("step 1")
    shutil.rmtree(first / "directory")
    with mount_container(run, tmp_path / "frozen", "--snapshot", "step 1") as frozen:
        assert (frozen / "directory/file").read_text() == "old"
        with pytest.raises(OSError, match="Read-only"):
            (frozen / "new").touch()
        (line,) = [line for line in Path("/proc/self/mountinfo").read_text().splitlines() if f" {frozen} " in line]
        file_system_type, source, options = line.partition(" - ")[2].split()
        assert file_system_type == "fuse.epochstore"
        assert source.partition("/")[2] == f"{run.name}@step%201:{snapshot.epoch}"
        assert "allow_other" not in options


def test_termination_detaches_a_busy_mount(run: epochstore.Run, tmp_path: Path) -> None:
    with mount_container(run, tmp_path / "busy") as directory:
        descriptor = os.open(directory / "file", os.O_WRONLY | os.O_CREAT)
        os.write(descriptor, b"committed")
        assert FileSystem(run).cat_file("file") == b"committed"
    with pytest.raises(OSError):
        os.close(descriptor)


def test_returned_write_loses_to_a_later_write_of_another_host(first: Path, second: Path) -> None:
    with (first / "file").open("wb", buffering=0) as earlier:
        earlier.write(b"fill fill")
        with (second / "file").open("r+b") as later:
            later.write(b"data")
    assert (first / "file").read_bytes() == b"data fill"


def test_concurrent_appends_of_two_hosts_are_all_stored(first: Path, second: Path) -> None:
    def append_lines(writer_index: int) -> list[bytes]:
        lines = [b"%d %d" % (writer_index, line_index) for line_index in range(25)]
        with ((first, second)[writer_index % 2] / "log").open("ab", buffering=0) as log:
            for line in lines:
                log.write(line + b"\n")
        return lines

    with ThreadPoolExecutor(4) as executor:
        expected = [line for lines in executor.map(append_lines, range(4)) for line in lines]
    assert sorted((first / "log").read_bytes().splitlines(), key=lambda line: line[0]) == expected


@pytest.mark.parametrize("mode", ["wb", "ab"])
def test_long_call_is_one_commit(first: Path, second: Path, mode: str) -> None:
    # With equal parts, a later request looks like the start of the buffer.
    parts = [random.Random(1).randbytes(4096)] * 700 + [b"end"]
    data = b"".join(parts)
    calls = [
        lambda descriptor: os.write(descriptor, data),
        lambda descriptor: os.writev(descriptor, parts),
        lambda descriptor: os.pwritev(descriptor, parts, 2 * len(data), os.RWF_DSYNC),
        lambda descriptor: os.pwrite(descriptor, data, 3 * len(data)),
    ]
    with (first / "file").open(mode) as file, ThreadPoolExecutor(1) as executor:
        writes, sizes = executor.submit(lambda: [call(file.fileno()) for call in calls]), set()
        while not writes.done():
            sizes.add((second / "file").stat().st_size)
        assert writes.result() == [len(data)] * len(calls)
    assert (second / "file").read_bytes() == data * len(calls)
    # Another user's mount may not be permitted to trace its callers.
    assert os.geteuid() != 0 or {size % len(data) for size in sizes} <= {0}


def test_append_from_a_changing_buffer_has_the_length_of_the_call(first: Path) -> None:
    buffer = bytearray(3 << 20)
    with (first / "file").open("ab", buffering=0) as file, ThreadPoolExecutor(1) as executor:
        write = executor.submit(file.write, buffer)
        while not write.done():
            buffer[-8:] = time.monotonic_ns().to_bytes(8)
        assert write.result() == (first / "file").stat().st_size == len(buffer)


SHORT_CALL_SOURCE = """
import ctypes, mmap, os, resource, sys
buffer, end = mmap.mmap(-1, 4 << 20), 5 << 19
if sys.argv[2] == "limit":
    resource.setrlimit(resource.RLIMIT_FSIZE, (end, end))
else:
    ctypes.CDLL(None).mprotect(ctypes.byref(ctypes.c_char.from_buffer(buffer, end)), mmap.PAGESIZE, 0)
assert os.write(os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT), buffer) == os.stat(sys.argv[1]).st_size == end
"""


def test_short_call_commits_only_the_bytes_that_it_reports(first: Path) -> None:
    for cause in ("limit", "fault"):
        subprocess.run([sys.executable, "-c", SHORT_CALL_SOURCE, first / cause, cause], check=True)


def test_cached_pages_are_dropped_by_a_sync_and_expire(first: Path, second: Path) -> None:
    with (first / "file").open("wb", buffering=0) as writer, (second / "file").open("rb", buffering=0) as reader:
        for expected in (b"step 1", b"step 2"):
            os.pwrite(writer.fileno(), expected, 0)
            os.fsync(reader)
            assert os.pread(reader.fileno(), 6, 0) == expected
        os.pwrite(writer.fileno(), b"step 3", 0)
        wait_until(lambda: os.pread(reader.fileno(), 6, 0) == b"step 3")
        with mmap.mmap(reader.fileno(), 6, access=mmap.ACCESS_READ) as mapping:
            assert mapping[:] == b"step 3"
            os.pwrite(writer.fileno(), b"step 4", 0)
            wait_until(lambda: mapping[:] == b"step 4")


def test_pages_of_a_writable_descriptor_are_dropped_by_a_sync_and_expire(first: Path, second: Path) -> None:
    (first / "file").write_bytes(b"step 1")
    with (
        (first / "file").open("r+b") as writer,
        (second / "file").open("r+b") as reader,
        mmap.mmap(reader.fileno(), 6, access=mmap.ACCESS_COPY) as mapping,
    ):
        assert mapping[:] == b"step 1"
        os.pwrite(writer.fileno(), b"step 2", 0)
        os.fsync(reader)
        assert mapping[:] == b"step 2"
        os.pwrite(writer.fileno(), b"step 3", 0)
        wait_until(lambda: mapping[:] == b"step 3")


def test_copies_return_current_bytes_or_fall_back_to_reads(first: Path, second: Path, tmp_path: Path) -> None:
    (first / "file").touch()
    with (second / "file").open("rb") as reader, (second / "copy").open("wb") as copy:

        def copy_range() -> int:
            return os.copy_file_range(reader.fileno(), copy.fileno(), 100, 0, 0)

        (first / "file").write_bytes(b"data")
        os.fsync(reader)
        assert copy_range() == 4
        (first / "file").write_bytes(b"more data")
        wait_until(lambda: copy_range() == 9)
        with pytest.raises(OSError, match="Invalid argument"):
            os.sendfile(copy.fileno(), reader.fileno(), 0, 100)
    assert (first / "copy").read_bytes() == b"more data"
    expected = random.Random(1).randbytes(9_000_001)
    (first / "file").write_bytes(expected)
    for directory in (first, second, tmp_path):
        assert shutil.copyfile(second / "file", directory / "python").read_bytes() == expected
        subprocess.run(["cp", second / "file", directory / "cp"], check=True)
        assert (directory / "cp").read_bytes() == expected


@pytest.mark.skipif(os.geteuid() != 0, reason="reading another process's system call can need root")
def test_append_flag_of_one_call_overwrites_nothing(first: Path, second: Path) -> None:
    with (first / "log").open("wb") as first_log, (second / "log").open("wb") as second_log:
        for index in range(10):
            os.pwritev((first_log, second_log)[index % 2].fileno(), [b"%d" % index], 0, os.RWF_APPEND)
        os.pwritev(first_log.fileno(), [b"x"], 9, os.RWF_DSYNC)
    assert (first / "log").read_bytes() == b"012345678x"


@pytest.fixture(params=["aio", "io_uring", "untraceable"])
def unidentified_writer(
    request: pytest.FixtureRequest, run: epochstore.Run, tmp_path: Path
) -> Iterator[tuple[Path, Callable[[int, bytes, int, int], int]]]:
    """Yield a mount, and a `pwritev2` whose flags it cannot find. That returns the count or a negated error number."""
    if request.param == "untraceable":
        if not CAN_UNSHARE:
            pytest.skip("creating a PID namespace needs CAP_SYS_ADMIN")
        library = ctypes.CDLL(None, use_errno=True)

        def write_data(descriptor: int, data: bytes, offset: int, flags: int) -> int:
            vector = (ctypes.c_size_t * 2)(ctypes.cast(data, ctypes.c_void_p).value, len(data))
            result = library.pwritev2(descriptor, vector, 1, ctypes.c_long(offset), flags)
            return result if result >= 0 else -ctypes.get_errno()
    else:
        source_path = Path(__file__).with_name("asynchronous_writes.c")
        subprocess.run(["cc", "-shared", "-fPIC", source_path, "-o", tmp_path / "writes.so"], check=True)
        function = ctypes.CDLL(str(tmp_path / "writes.so"))[f"write_with_{request.param}"]
        if function(-1, b"", 0, 0, 0) == -errno.ENOSYS:
            pytest.skip(f"this host does not permit {request.param}")

        def write_data(descriptor: int, data: bytes, offset: int, flags: int) -> int:
            return function(descriptor, data, len(data), offset, flags)

    prefix = OTHER_NAMESPACE_PREFIX if request.param == "untraceable" else ()
    with mount_container(run, tmp_path / "unidentified", prefix=prefix) as directory:
        yield directory, write_data


def test_unidentified_write_is_right_or_fails(
    first: Path, unidentified_writer: tuple[Path, Callable[[int, bytes, int, int], int]]
) -> None:
    directory, write_data = unidentified_writer
    for open_flags in (0, os.O_DIRECT):
        path = first / f"log {open_flags}"
        with (
            path.open("ab", buffering=0) as other_host,
            open(os.open(directory / path.name, os.O_WRONLY | open_flags), "wb") as file,
        ):
            expected = bytearray()
            for flags in (os.RWF_APPEND, 0, os.RWF_APPEND):
                stale_size = len(expected)
                expected += b"-" * other_host.write(b"-" * (mmap.PAGESIZE + 1))
                offset = len(expected) if flags else stale_size
                expected[offset : offset + 3] = b"new"
                arguments = (file.fileno(), b"new", stale_size, flags)
                result = write_data(*arguments)
                assert (write_data(*arguments) if result == -errno.EINTR else result) == 3
                assert path.read_bytes() == expected
            assert [write_data(file.fileno(), b"x", len(expected) + index, 0) for index in range(3)] == [1] * 3
            other_host.truncate(1)
            assert write_data(file.fileno(), b"new", 0, os.RWF_APPEND) == -errno.ESTALE
            with (directory / path.name).open("ab") as appender:
                other_host.write(b"+")
                assert write_data(appender.fileno(), b"new", 0, 0) == 3
            assert path.read_bytes() == b"-+new"


def test_sendfile_returns_no_zeros_while_the_size_of_a_mapped_file_changes(
    run: epochstore.Run, first: Path, tmp_path: Path
) -> None:
    with (
        mount_container(run, tmp_path / "second", prefix=OTHER_NAMESPACE_PREFIX * CAN_UNSHARE) as second,
        (first / "file").open("ab", buffering=0) as writer,
        (second / "file").open("rb") as reader,
        (tmp_path / "copy").open("wb") as copy,
        ThreadPoolExecutor(1) as executor,
    ):
        writer.write(b"x" * 100)

        def change_size() -> None:
            generator = random.Random(1)
            for _ in range(60):
                writer.truncate(generator.randint(1, 100))
                writer.write(b"x" * generator.randint(100, 200))

        with mmap.mmap(reader.fileno(), 1, access=mmap.ACCESS_READ) as mapping:
            changes = executor.submit(change_size)
            while not changes.done():
                # A failed page fault in a system call is an error instead of SIGBUS.
                for call in (
                    lambda: os.write(copy.fileno(), mapping),
                    lambda: os.fstat(reader.fileno()),
                    lambda: os.sendfile(copy.fileno(), reader.fileno(), 0, 1000),
                ):
                    with contextlib.suppress(OSError):
                        call()
            changes.result()
    assert set((tmp_path / "copy").read_bytes()) <= set(b"x")


def test_writable_shared_mapping_fails_and_changes_nothing(first: Path, second: Path) -> None:
    path = first / "file"
    path.write_bytes(b"data")
    source = "import mmap, os, sys; mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 4)[0] = 1"
    assert subprocess.run([sys.executable, "-c", source, path], check=False).returncode == -signal.SIGBUS
    assert "MAP_SHARED" in first.with_suffix(".log").read_text()
    source = """
import mmap, os, sys
mapping = mmap.mmap(os.open(sys.argv[1], os.O_RDWR), 4)
other_mapping = mmap.mmap(os.open(sys.argv[1], os.O_RDONLY), 4, access=mmap.ACCESS_READ)
mapping[0] = other_mapping[1]
mapping.flush()
"""
    result = subprocess.run([sys.executable, "-c", source, path], capture_output=True, check=False)
    # The page may expire between the two accesses.
    assert b"OSError" in result.stderr or result.returncode == -signal.SIGBUS
    assert (second / "file").read_bytes() == b"data"


def has_passthrough(directory: Path) -> bool:
    (directory / "probe").write_bytes(b"x")
    with (directory / "probe").open("r+b") as file, mmap.mmap(file.fileno(), 1, access=mmap.ACCESS_READ) as mapping:
        try:
            return os.pwrite(file.fileno(), mapping[:], 1) == 1
        except OSError as error:
            assert error.errno == errno.ETXTBSY
            return False


UNPRIVILEGED_MAPPING_SOURCE = """
import errno, mmap, os, pathlib, pytest, sys, epochstore, test_mount
run, first = epochstore.connect(sys.argv[1]).container(sys.argv[2]), pathlib.Path(sys.argv[3])
with test_mount.mount_container(run, first.with_name("unprivileged")) as directory:
    assert not test_mount.has_passthrough(directory)
    for changed in (b"a longer one", b"short"):
        expected = (first / "file").read_bytes()
        with (directory / "file").open("r+b") as file, mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ) as mapping:
            assert mapping[:] == expected
            assert pytest.raises(OSError, file.truncate, 1).value.errno == errno.ETXTBSY
            (first / "file").write_bytes(changed)
            assert pytest.raises(OSError, os.fstat, file.fileno()).value.errno == errno.ESTALE
            assert file.read(100) == changed

        def read_mapping():
            try:
                with (directory / "file").open("rb") as file, first.with_name("copy").open("wb", buffering=0) as copy:
                    copy.write(mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ))
                return first.with_name("copy").read_bytes()
            except OSError:
                return None

        test_mount.wait_until(read_mapping)
        assert read_mapping() == changed
"""


def test_mapping_without_passthrough_excludes_size_changes(run: epochstore.Run, first: Path) -> None:
    prefix = ["unshare", "--user", "--map-root-user", "--mount"]
    if subprocess.run([*prefix, "true"], check=False).returncode != 0:
        pytest.skip("this host does not permit user namespaces")
    (first / "file").write_bytes(b"contents")
    command = [*prefix, sys.executable, "-c", UNPRIVILEGED_MAPPING_SOURCE, run.pool.path, run.name, first]
    subprocess.run(command, env=os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)}, check=True)


def test_mapping_outlives_its_descriptor_and_name(first: Path) -> None:
    program = shutil.copy(shutil.which("cat"), first)
    with subprocess.Popen([program], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        with open(program, "rb") as file:
            os.unlink(program)
            os.fsync(file)
        assert process.communicate(b"data")[0] == b"data"


def test_mappings_follow_the_size(first: Path, second: Path) -> None:
    if not has_passthrough(second):
        pytest.skip("FUSE passthrough needs CAP_SYS_ADMIN and Linux 6.9")
    with (first / "file").open("ab", buffering=0) as writer, (second / "file").open("rb") as reader:
        for size in (1, 11, mmap.PAGESIZE + 1, mmap.PAGESIZE + 11, 3 * mmap.PAGESIZE):
            writer.write(b"x" * (size - writer.tell()))
            with mmap.mmap(reader.fileno(), 0, access=mmap.ACCESS_READ) as mapping:
                assert mapping[:] == b"x" * size
    source = """
import mmap, os, sys
mapping = mmap.mmap(os.open(sys.argv[2], os.O_RDONLY), 0, access=mmap.ACCESS_READ)
os.truncate(sys.argv[1], 2)
os.write(1, mapping[:2])
mapping[-1]
"""
    command = [sys.executable, "-c", source, first / "file", second / "file"]
    result = subprocess.run(command, capture_output=True, check=False)
    assert (result.stdout, result.returncode) == (b"xx", -signal.SIGBUS)
    program = shutil.copy(shutil.which("echo"), first)
    assert subprocess.check_output([program, "mapped"]) == b"mapped\n"


def test_reader_sees_no_zeros_after_a_page_with_one_byte(first: Path, second: Path) -> None:
    with (first / "file").open("wb", buffering=0) as writer, (second / "file").open("rb", buffering=0) as reader:
        for size in (1, 11, mmap.PAGESIZE + 1, mmap.PAGESIZE + 11):
            expected = b"x" * (size - writer.tell())
            writer.write(expected)
            assert reader.read(1 << 20) == expected


@pytest.mark.parametrize("seed", range(2))
def test_size_changes_around_page_boundaries_match_a_model(first: Path, second: Path, seed: int) -> None:
    generator, expected = random.Random(seed), b""
    with contextlib.ExitStack() as stack:
        writers, readers = (
            [stack.enter_context((directory / "file").open(mode, buffering=0)) for directory in (first, second)]
            for mode in ("ab", "rb")
        )
        for step in range(1, 30):
            size = generator.choice((1, 2, 32, 33)) * mmap.PAGESIZE + generator.choice((-1, 0, 1, 2, 50))
            writer, reader = generator.choice(writers), generator.choice(readers)
            if generator.random() < 0.2:
                expected = expected.ljust(size, b"\0")[: writer.truncate(size)]
                for file in readers:
                    os.fsync(file)
            else:
                expected += bytes([step]) * writer.write(bytes([step]) * max(10, size - len(expected)))
            assert os.pread(reader.fileno(), 1 << 24, 0) == expected


def test_reads_end_at_the_current_end_of_file(first: Path, second: Path) -> None:
    with (first / "file").open("wb", buffering=0) as writer, (second / "file").open("rb", buffering=0) as reader:
        for hole_bytes in (0, 0, 100, 3_000_000, 0):
            writer.seek(hole_bytes, os.SEEK_CUR)
            writer.write(b"data")
            assert reader.read(4_000_000) == bytes(hole_bytes) + b"data"


@pytest.mark.parametrize("shares_mount", [False, True])
@pytest.mark.parametrize("truncation_probability", [0, 0.3])
def test_readers_see_no_zeros_while_the_size_changes(
    first: Path, second: Path, shares_mount: bool, truncation_probability: float
) -> None:
    path = (first if shares_mount else second) / "file"
    path.touch()

    def change_size() -> None:
        generator = random.Random(1)
        with (first / "file").open("wb", buffering=0) as file:
            for _ in range(300):
                if generator.random() < truncation_probability:
                    file.seek(file.truncate(generator.randint(0, file.tell())))
                file.write(b"x" * generator.choice((10, 10, 3000, 300_000 if truncation_probability else 10)))

    def read_repeatedly(seed: int) -> int:
        generator, byte_count = random.Random(seed), 0
        with path.open("rb", buffering=0) as file:
            while not writer.done():
                offset = generator.randint(0, os.fstat(file.fileno()).st_size)
                data = os.pread(file.fileno(), 1 << 20, offset)
                assert data.count(0) == 0
                byte_count += len(data)
        return byte_count

    with ThreadPoolExecutor(4) as executor:
        writer = executor.submit(change_size)
        assert sum(executor.map(read_repeatedly, range(3))) > 0
        writer.result()


def test_unlinked_and_replaced_files_stay_usable_until_closed(first: Path, second: Path) -> None:
    with tempfile.TemporaryFile(dir=first, buffering=0) as scratch:
        scratch.write(b"scratch data")
        scratch.truncate(7)
        assert (os.pread(scratch.fileno(), 100, 0), os.fstat(scratch.fileno()).st_nlink) == (b"scratch", 0)
        assert list(second.iterdir()) == []
    (first / "latest").write_bytes(b"old")
    (first / "next").write_bytes(b"new")
    with (second / "latest").open("rb") as observer:
        with (first / "latest").open("rb") as reader:
            (first / "next").replace(first / "latest")
            assert (reader.read(), (first / "latest").read_bytes()) == (b"old", b"new")
        wait_until(lambda: is_destroyed(observer.fileno()))


def is_destroyed(descriptor: int) -> bool:
    try:
        os.fstat(descriptor)
    except OSError as error:
        return error.errno == errno.ESTALE
    return False


def test_full_pool_fails_the_write_and_no_later_call(tmp_path: Path) -> None:
    with start_local_pool(SERVER_COUNT, "--capacity", "64MiB") as local_pool:
        run = epochstore.connect(local_pool.pool_path).container("run", create=True)
        with (
            mount_container(run, tmp_path / "full") as directory,
            (directory / "file").open("w+b", buffering=0) as file,
        ):
            with pytest.raises(OSError, match="No space"):
                file.writelines([b"x" * (1 << 20)] * 1000)
            assert os.fstat(file.fileno()).st_size == file.tell() > 0
            assert os.pread(file.fileno(), 2, file.tell() - 1) == b"x"


def test_local_locks_exclude_descriptors_of_one_mount(run: epochstore.Run, tmp_path: Path) -> None:
    with (
        mount_container(run, tmp_path / "locking", "--local-locks") as directory,
        (directory / "file").open("wb") as holder,
        (directory / "file").open("wb") as contender,
    ):
        fcntl.lockf(holder, fcntl.LOCK_EX)
        fcntl.flock(holder, fcntl.LOCK_EX)
        with pytest.raises(BlockingIOError):
            fcntl.flock(contender, fcntl.LOCK_EX | fcntl.LOCK_NB)


@pytest.mark.skipif(os.geteuid() != 0, reason="changing the user needs root")
def test_set_id_bits_are_inherited_and_cleared(run: epochstore.Run, tmp_path: Path) -> None:
    with mount_container(run, tmp_path / "shared", "--allow-other") as directory:
        os.chown(directory, 0, 4242)
        directory.chmod(0o2777)
        for name in ("written", "truncated"):
            (directory / name).touch()
            (directory / name).chmod(0o6777)
        script = "umask 027; mkdir directory; touch file; echo x >> written; truncate -s 5 truncated"
        subprocess.run(["sh", "-ec", script], cwd=directory, user=1234, group=1234, check=True)
        expected = {"directory": (1234, 0o2750), "file": (1234, 0o640), "written": (0, 0o777), "truncated": (0, 0o777)}
        for name, (user_id, mode) in expected.items():
            status = (directory / name).stat()
            assert (status.st_uid, status.st_gid, stat.S_IMODE(status.st_mode)) == (user_id, 4242, mode), name


BLOCKED_CALL_SOURCE = """
import os, signal, sys
for number in (signal.SIGCHLD, signal.SIGALRM):
    signal.signal(number, lambda number, _: os._exit(number))
reader, writer, appender = (os.open(sys.argv[1], flags) for flags in (os.O_RDONLY, os.O_RDWR, os.O_RDWR | os.O_APPEND))
print(flush=True)
input()
print(flush=True)
"""


def test_calls_during_an_outage_end_at_a_signal_or_the_timeout(tmp_path: Path) -> None:
    cases = [
        ("os.read(reader, 4)", signal.SIGKILL, True),
        ("os.read(writer, 4)", signal.SIGALRM, True),
        ("os.read(reader, 4)", signal.SIGALRM, True),
        ("os.fstatvfs(reader)", signal.SIGKILL, True),
        ("os.write(writer, b'lost')", signal.SIGTERM, True),
        ("os.write(appender, b'lost')", signal.SIGTERM, True),
        ("os.write(appender, b'once')", signal.SIGALRM, False),
        ("os.fstat(reader)", signal.SIGCHLD, False),
        ("os.write(writer, b'kept')", signal.SIGALRM, False),
    ]
    with start_local_pool(SERVER_COUNT) as local_pool, contextlib.ExitStack() as stack:
        run = epochstore.connect(local_pool.pool_path).container("run", create=True)
        directory = stack.enter_context(mount_container(run, tmp_path / "long", "--timeout", "300"))
        failing_directory = stack.enter_context(mount_container(run, tmp_path / "short", "--timeout", "5"))
        processes = []
        for index, (call, _, _) in enumerate(cases):
            (directory / str(index)).write_bytes(b"data")
            command = [sys.executable, "-c", BLOCKED_CALL_SOURCE + call, directory / str(index)]
            processes.append(
                stack.enter_context(subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0))
            )
            processes[-1].stdout.readline()
        failing_file = stack.enter_context((failing_directory / "file").open("wb", buffering=0))
        with pause_servers(local_pool):
            for process in processes:
                process.stdin.write(b"\n")
                process.stdout.readline()
            with pytest.raises(OSError, match="Input/output"):
                failing_file.write(b"data")
            for process, (_, signal_number, _) in zip(processes, cases, strict=True):
                process.send_signal(signal_number)
            for process, (call, _, is_interrupted) in zip(processes, cases, strict=True):
                with contextlib.suppress(subprocess.TimeoutExpired):
                    process.wait(30 if is_interrupted else 0.5)
                assert (process.returncode is not None) == is_interrupted, call
        assert [abs(process.wait()) for process in processes] == [signal_number for _, signal_number, _ in cases]
        assert (directory / "6").read_bytes() == b"dataonce"
        assert (directory / "8").read_bytes() == b"kept"
        (directory / "4").write_bytes(b"later")
        assert (directory / "4").read_bytes() == b"later"
        local_pool.run_command("wait", "--all-up")
        failing_file.write(b"data")
        assert (directory / "file").read_bytes() == b"data"


@pytest.mark.parametrize("buffer_count", [1, 600])
def test_long_read_returns_current_bytes_holes_and_size(first: Path, second: Path, buffer_count: int) -> None:
    (first / "data").touch()
    with (first / "data").open("r+b", 0) as writer, (second / "data").open("rb", 0) as reader:
        for written_bytes, size in [(7_000_000,) * 2, (1_500_000, 5_000_001), (3_000_000,) * 2, (10, 10), (0, 0)]:
            data = random.Random(size).randbytes(written_bytes)
            writer.truncate(0)
            os.pwrite(writer.fileno(), data, 0)
            writer.truncate(size)
            buffers = [bytearray(6_000_000 // buffer_count) for _ in range(buffer_count)]
            byte_count = os.preadv(reader.fileno(), buffers, 3)
            assert b"".join(buffers)[:byte_count] == data.ljust(size, b"\0")[3:6_000_003]


def test_container_credential_sees_its_quota(local_pool: LocalPool, run: epochstore.Run, tmp_path: Path) -> None:
    pool_path, quota_bytes, mount_indexes = tmp_path / "pool.toml", 64 << 20, itertools.count()
    local_pool.run_command("credential", "create", "--container", run.name, "--read-only", "--output", pool_path)

    def read_space() -> tuple[int, int, int]:
        """Return the total, used and free bytes from a new mount, which has no cached result."""
        with mount_container(run, tmp_path / str(next(mount_indexes)), "--pool", str(pool_path)) as directory:
            assert os.statvfs(directory).f_flag & os.ST_RDONLY
            return shutil.disk_usage(directory)

    assert read_space()[2] > quota_bytes
    local_pool.run_command("container", "set-quota", run.name, str(quota_bytes))
    FileSystem(run).pipe_file("file", random.Random(0).randbytes(quota_bytes // 4))
    wait_until(lambda: quota_bytes // 4 <= read_space()[1] < quota_bytes)
    assert read_space()[0] == quota_bytes


def test_directory_time_includes_each_own_change(first: Path, second: Path) -> None:
    for directory in (first, first / "nested"):
        directory.mkdir(exist_ok=True)
        times = [directory.stat().st_mtime_ns]
        for index in range(20):
            path = directory / str(index)
            for change in (path.touch, lambda path=path: path.rename(f"{path}.new"), Path(f"{path}.new").unlink):
                change()
                times.append(directory.stat().st_mtime_ns)
        assert times == sorted(set(times))
        (second / directory.relative_to(first) / "remote").touch()
        wait_until(lambda directory=directory, times=times: directory.stat().st_mtime_ns > times[-1])
