"""The fsspec file system, with fsspec's own abstract tests."""

from __future__ import annotations

import contextlib
import errno
import gzip
import io
import os
import pickle
import subprocess
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import fsspec
import h5py
import numpy as np
import pytest
from fsspec.tests import abstract

import epochstore
from epochstore.files import FileSystem
from local_pool import LocalPool


class TestAbstractSuite(
    abstract.AbstractCopyTests,
    abstract.AbstractGetTests,
    abstract.AbstractOpenTests,
    abstract.AbstractPipeTests,
    abstract.AbstractPutTests,
    abstract.AbstractFixtures,
):
    @pytest.fixture
    def fs(self, run: epochstore.Run) -> FileSystem:
        return FileSystem(run)

    @pytest.fixture
    def fs_path(self) -> str:
        return "/suite"


def test_modes_behave_like_those_of_local_files(run: epochstore.Run) -> None:
    file_system = FileSystem(run)
    file_system.pipe_file("a/b", b"0123456789")
    with file_system.open("a/b", "r+b") as file:
        file.truncate(4)
        file.seek(2, os.SEEK_END)
        file.write(b"x")
    with file_system.open("a/b", "a+b") as file:
        file.seek(0)
        file.write(b"y")
        file.seek(0)
        assert file.read() == b"0123\0\0xy"
    file_system.write_text("a/b", "é\n", encoding="utf-8")
    file_system.mv("a", "c")
    assert file_system.find("/") == ["/c/b"]
    assert file_system.cat_file("c/b") == "é\n".encode()
    with pytest.raises(IsADirectoryError):
        file_system.open("c")
    with pytest.raises(NotADirectoryError):
        file_system.open("c/b/d")
    with pytest.raises(OSError, match="not empty"):
        file_system.rmdir("c")


def test_url_opens_hdf5_file_of_snapshot(run: epochstore.Run) -> None:
    url, expected = f"epochstore://{run.name}/output/state.h5", np.arange(100_000.0)
    with fsspec.open(url, "w+b", pool=run.pool.path) as file, h5py.File(file, "w") as output:
        output["values"] = expected
    run.create_snapshot("first")
    FileSystem(run).rm("output", recursive=True)
    with fsspec.open(url, pool=run.pool.path, snapshot="first") as file:
        np.testing.assert_array_equal(h5py.File(pickle.loads(pickle.dumps(file)))["values"], expected)
    with pytest.raises(OSError, match="read-only"):
        FileSystem(run, "first").touch("new")


def test_read_only_credential_fails_at_open(run: epochstore.Run, local_pool: LocalPool, tmp_path: Path) -> None:
    FileSystem(run).pipe_file("file", b"data")
    pool_path = str(tmp_path / "reader.toml")
    local_pool.run_command("credential", "create", "--container", run.name, "--read-only", "--output", pool_path)
    file_system = FileSystem(run.name, pool=pool_path)
    assert file_system.cat_file("file") == b"data"
    with pytest.raises(OSError, match=r"credential .* is read-only"):
        file_system.open("file", "ab")


def test_transaction_publishes_files_only_at_its_commit(run: epochstore.Run) -> None:
    file_system = FileSystem(run)
    with file_system.transaction:
        file_system.pipe_file("committed", b"1")
        assert not file_system.exists("committed")
    with pytest.raises(ZeroDivisionError), file_system.transaction:
        file_system.pipe_file("discarded", b"2")
        raise ZeroDivisionError
    assert file_system.ls("/", detail=False) == ["/committed"]


def test_close_reports_write_to_removed_file(run: epochstore.Run) -> None:
    file_system = FileSystem(run)
    file = file_system.open("removed", "wb")
    file.write(b"data")
    file_system.rm("removed")
    with pytest.raises(OSError, match="has been removed") as raised:
        file.close()
    assert raised.value.errno == errno.ESTALE


FILES = {"/one/a": b"a", "/one/b": b"b", "/one/deep/c": b"c", "/two/a": b"other"}


def read_tree(file_system: FileSystem) -> dict[str, bytes]:
    return {path: file_system.cat_file(path) for path in file_system.find("/")}


@pytest.mark.parametrize(
    ("source", "target", "options", "expected_paths"),
    [
        (["one", "two"], ["x", "y"], {"recursive": True}, "/x/a /x/b /x/deep/c /y/a"),
        ("one/*", "one/old/", {"recursive": True}, "/one/old/a /one/old/b /one/old/deep/c /two/a"),
        ("one/*", "one/deep", {"recursive": True}, "/one/deep/a /one/deep/b /one/deep/c /two/a"),
        ("one/**", "x", {"recursive": True}, "/x/a /x/b /x/deep/c /two/a"),
        ("one/*", "x", {}, "/x/a /x/b /one/deep/c /two/a"),
        ("*/a", "x", {}, "/x/one/a /one/b /one/deep/c /x/two/a"),
        ("one", "x", {"recursive": True, "maxdepth": 1}, "/x/a /x/b /one/deep/c /two/a"),
        (["one/b", "two/a"], "two/", {}, "/one/a /two/b /one/deep/c /two/a"),
        (["one/b", "one/a"], ["one/c", "one/b"], {}, "/one/b /one/c /one/deep/c /two/a"),
        (["one/deep"], ["two"], {"recursive": True}, "/one/a /one/b /two/c /two/a"),
        (["one/./a"], ["one//deep/../a"], {}, " ".join(FILES)),
        (["one/a", "one/b"], ["one/b", "one/a"], {}, None),
        (["one/a", "two/a"], "x/", {}, None),
        (["one/a", "two/a"], "two/", {}, None),
        (["one/a", "one/b"], ["x"], {}, None),
        (["two/a", "one"], "one/deep/", {}, None),
        ("one/a", "memory://a", {}, None),
    ],
)
def test_move_keeps_every_file(
    run: epochstore.Run, source: Any, target: Any, options: dict[str, Any], expected_paths: str | None
) -> None:
    file_system = FileSystem(run)
    file_system.pipe(FILES)
    with contextlib.nullcontext() if expected_paths else pytest.raises(epochstore.InvalidArgumentError):
        file_system.mv(source, target, **options)
    paths = expected_paths.split() if expected_paths else FILES
    assert read_tree(file_system) == dict(zip(paths, FILES.values(), strict=True))


def test_url_of_another_container_is_refused(run: epochstore.Run, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("EPOCHSTORE_POOL", run.pool.path)
    file_system, urls = FileSystem(run), [f"epochstore://{name}/one/a" for name in (run.name, "other")]
    file_system.pipe(FILES)
    calls: list[Callable[[], object]] = [
        lambda: file_system.rm(urls),
        lambda: file_system.exists(urls[1]),
        lambda: file_system.pipe(urls[1], b""),
        lambda: file_system.copy("one/b", urls[1]),
        lambda: file_system.mv("one/b", urls[1]),
        lambda: file_system.get_mapper(urls[1]),
        lambda: pickle.loads(pickle.dumps(fsspec.open_files(urls, "wb")[1])).open(),
        lambda: fsspec.open_files([urls[0], urls[1] + "*"], "wb")[1].open(),
        lambda: fsspec.open_files([f"simplecache::{url}" for url in urls])[1].open(),
    ]
    for call in calls:
        with pytest.raises(epochstore.InvalidArgumentError, match="epochstore://other/one"):
            call()
    assert read_tree(file_system) == FILES


def test_existing_name_is_not_a_pattern(run: epochstore.Run) -> None:
    file_system = FileSystem(run)
    file_system.pipe({"a[1]": b"literal", "a1": b"match"})
    assert file_system.cat("a[1]") == b"literal"
    file_system.rm("a[1]", recursive=True)
    assert read_tree(file_system) == {"/a1": b"match"}


def test_existing_name_is_copied_literally(run: epochstore.Run, tmp_path: Path) -> None:
    file_system = FileSystem(run)
    (tmp_path / "a[1]").write_bytes(b"literal")
    (tmp_path / "a1").write_bytes(b"match")
    file_system.put(tmp_path / "a[1]", "d[0]/")
    file_system.copy("d[0]/a[1]", "b")
    file_system.copy("d[0]", "parent/", recursive=True)
    file_system.get("d[0]/a[1]", tmp_path / "local")
    assert read_tree(file_system) == dict.fromkeys(["/b", "/d[0]/a[1]", "/parent/d[0]/a[1]"], b"literal")
    assert (tmp_path / "local").read_bytes() == b"literal"


def test_recursive_copy_reports_a_missing_source(run: epochstore.Run) -> None:
    with pytest.raises(FileNotFoundError):
        FileSystem(run).copy(["missing"], ["copy"], recursive=True)


@pytest.mark.parametrize("mode", ["wb", "ab"])
def test_rename_follows_the_writes_of_an_open_file(run: epochstore.Run, mode: str) -> None:
    file_system = FileSystem(run)
    with FileSystem(run).open("old/file", mode) as file:
        file.write(b"a")
        file_system.mv("old/file", "old/renamed")
        assert FileSystem(run).cat_file("old/renamed") == b"a"
        file.write(b"b")
        file_system.mv("old", "new", recursive=True)
        assert FileSystem(run).cat_file("new/renamed") == b"ab"


@pytest.mark.parametrize("mode", ["wb", "ab"])
def test_lost_write_fails_every_later_call(run: epochstore.Run, mode: str) -> None:
    file = FileSystem(run).open("file", mode)
    file.write(b"lost")
    FileSystem(run).rm("file")
    for call in (file.flush, file.flush, lambda: file.write(b"later"), file.close):
        with pytest.raises(OSError, match="has been removed"):
            call()


def test_finalizer_reports_a_lost_write(run: epochstore.Run, monkeypatch: pytest.MonkeyPatch) -> None:
    messages: list[str] = []
    monkeypatch.setattr(sys, "unraisablehook", lambda arguments: messages.append(str(arguments.exc_value)))
    file = FileSystem(run).open("file", "wb")
    file.write(b"lost")
    FileSystem(run).rm("file")
    del file
    assert any("has been removed" in message for message in messages)


UNCLOSED_FILE_SOURCE = """
import sys, threading, time
from epochstore.files import FileSystem
file = FileSystem(sys.argv[1], pool=sys.argv[2]).open("file", "wb")
file.write(b"data")
threading.Thread(target=lambda: time.sleep(1000), daemon=True).start()
"""


def test_exit_flushes_open_files(run: epochstore.Run) -> None:
    subprocess.run([sys.executable, "-c", UNCLOSED_FILE_SOURCE, run.name, run.pool.path], check=True)
    assert FileSystem(run).cat_file("file") == b"data"


FAILED_FLUSH_SOURCE = """
import epochstore, unittest.mock
file._native_file = unittest.mock.Mock(**{"sync_writes.side_effect": epochstore.NoSpaceError("the pool is full")})
"""


@pytest.mark.parametrize(
    ("last_statement", "expected_status"),
    [
        ("", 1),
        ("del file", 1),
        ("unittest.TestCase().assertRaises(Exception, file.write, None)", 1),
        ("unittest.TestCase().assertRaises(epochstore.NoSpaceError, file.flush)", 0),
    ],
)
def test_write_error_that_no_call_has_raised_fails_the_exit(
    run: epochstore.Run, last_statement: str, expected_status: int
) -> None:
    source = UNCLOSED_FILE_SOURCE + FAILED_FLUSH_SOURCE + last_statement
    result = subprocess.run([sys.executable, "-c", source, run.name, run.pool.path], capture_output=True, check=False)
    assert (result.returncode, b"the pool is full" in result.stderr) == (expected_status, True)


def test_transaction_keeps_the_old_file_after_a_failed_close(run: epochstore.Run) -> None:
    def fail_flush() -> None:
        raise epochstore.NoSpaceError("the pool is full")

    file_system = FileSystem(run)
    file_system.pipe_file("file", b"old")
    with pytest.raises(epochstore.NoSpaceError), file_system.transaction:
        file = file_system.open("file", "wb")
        file.flush = fail_flush
        # The finalizer of a text wrapper also discards this error.
        with contextlib.suppress(epochstore.NoSpaceError):
            file.close()
    assert read_tree(file_system) == {"/file": b"old"}


def test_lists_are_copied_whole_or_refused(run: epochstore.Run, tmp_path: Path) -> None:
    file_system = FileSystem(run)
    file_system.pipe(FILES)
    file_system.copy(["one"], ["copy"], recursive=True)
    file_system.get(["copy"], [tmp_path / "local"], recursive=True)
    file_system.put([tmp_path / "local"], ["upload"], recursive=True)
    assert file_system.cat("upload/deep/c") == b"c"
    with pytest.raises(epochstore.InvalidArgumentError, match="2 sources, but 1 targets"):
        file_system.copy(["one/a", "one/b"], ["x"])


def test_refused_write_keeps_the_file(run: epochstore.Run) -> None:
    file_system = FileSystem(run)
    with file_system.transaction:
        file_system.pipe_file("file", b"data", mode="create")
    with pytest.raises(TypeError):
        file_system.pipe_file("file", "text")
    with pytest.raises(FileExistsError):
        file_system.put_file(__file__, "file", mode="create")
    assert read_tree(file_system) == {"/file": b"data"}


def test_binary_lines_match_those_of_bytes_io(run: epochstore.Run) -> None:
    file_system, expected = FileSystem(run), io.BytesIO(b"short\n\n" + b"x" * 200_000 + b"\nline\n" * 20_000 + b"end")
    file_system.pipe_file("lines", expected.getvalue())
    with file_system.open("lines", "r+b") as file:
        for size in (0, 3, None, -1, 70_000):
            assert file.readline(size) == expected.readline(size)
        for stream in (file, expected):
            stream.write(b"new\n")
            stream.seek(-4, os.SEEK_CUR)
        assert list(file) == list(expected)
        file.seek(0)
        assert file.read(2**60) == expected.getvalue()


@pytest.mark.timeout(120)
def test_appends_of_two_files_reach_a_live_reader(run: epochstore.Run) -> None:
    first, second = [FileSystem(run).open("log", "ab") for _ in range(2)]
    with FileSystem(run).open("log") as reader:
        assert reader.readline() == b""
        for file, line in [(first, b"first\n"), (second, b"second\n")]:
            with file:
                file.write(line)
            # This polls until the cache expires, or the test's timeout.
            while not (actual := reader.readline()):
                time.sleep(0.05)
            assert actual == line


def test_block_cache_reads_ranges(run: epochstore.Run, tmp_path: Path) -> None:
    data = np.random.default_rng(1).bytes(100_000)
    FileSystem(run).pipe_file("file", data)
    cached = fsspec.filesystem("blockcache", fs=FileSystem(run), cache_storage=str(tmp_path))
    for offset in (90_000, 0, 0):
        with cached.open("file", block_size=16384) as file:
            file.seek(offset)
            assert file.read() == data[offset:]


@pytest.mark.parametrize("protocol", ["blockcache", "filecache", "simplecache"])
def test_trees_share_a_cache_directory(run: epochstore.Run, tmp_path: Path, protocol: str) -> None:
    other_run = run.pool.container(f"{run.name}-other", create=True)
    FileSystem(other_run).pipe_file("file", b"other")
    FileSystem(run).pipe_file("file", b"old")
    run.create_snapshot("old")
    FileSystem(run).pipe_file("file", b"new")
    for container, snapshot, expected in [(run, None, b"new"), (run, "old", b"old"), (other_run, None, b"other")] * 2:
        options = {
            protocol: {"cache_storage": str(tmp_path)},
            "epochstore": {"pool": run.pool.path, "snapshot": snapshot},
        }
        with fsspec.open(f"{protocol}::epochstore://{container.name}/file", **options) as file:
            assert file.read() == expected
    assert len(list(tmp_path.iterdir())) == 3


def test_truncation_is_ordered_before_or_after_a_long_write(run: epochstore.Run) -> None:
    data = b"x" * (40 << 20)
    with (
        FileSystem(run).open("file", "wb") as writer,
        FileSystem(run).open("file", "r+b") as other_host,
        ThreadPoolExecutor(1) as executor,
    ):
        write = executor.submit(lambda: (writer.write(data), writer.flush()))
        while not write.done() and other_host.size == 0:
            pass
        assert other_host.size == len(data)
        other_host.truncate(100)
        write.result()
        assert other_host.read() == data[:100]


def test_closing_a_compressed_file_stores_it_or_raises(run: epochstore.Run) -> None:
    file_system = FileSystem(run)
    with file_system.open("text.gz", "wt", compression="infer") as file:
        file.write("text")
    assert gzip.decompress(FileSystem(run).cat_file("text.gz")) == b"text"
    file = file_system.open("removed", "wb", compression="bz2")
    file_system.rm("removed")
    with pytest.raises(OSError, match="has been removed"):
        file.close()


def test_pickle_keeps_the_pool_and_timeout(run: epochstore.Run, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("EPOCHSTORE_POOL", run.pool.path)
    file_system = fsspec.url_to_fs(f"epochstore://{run.name}", timeout=77)[0]
    monkeypatch.setenv("EPOCHSTORE_TIMEOUT", "88")
    assert FileSystem(run.name)._tree.container.pool._options.timeout.total_seconds() == 88
    monkeypatch.delenv("EPOCHSTORE_POOL")
    restored = pickle.loads(pickle.dumps(file_system))
    assert restored == file_system
    assert restored._tree.container.pool._options.timeout.total_seconds() == 77


def test_new_files_follow_the_umask(run: epochstore.Run) -> None:
    file_system, previous_mask = FileSystem(run), os.umask(0o027)
    try:
        file_system.touch("directory/file")
    finally:
        os.umask(previous_mask)
    assert [file_system.info(path)["mode"] for path in ("directory", "directory/file")] == [0o750, 0o640]


def test_batches_of_whole_files(run: epochstore.Run) -> None:
    tree = FileSystem(run)
    files = {f"/batch/{index % 2}/{index}": bytes([index % 256]) * index for index in range(300)}
    files["/batch/0/long"] = np.random.default_rng(0).bytes(5 << 20)
    tree.pipe(dict.fromkeys(files, b"replaced"))
    tree.pipe(files)
    with tree.open("/batch/1/sparse", "wb") as file:
        file.write(b"data")
        file.truncate(100)
    files["/batch/1/sparse"] = b"data".ljust(100, b"\0")
    assert tree.cat(list(files)) == files
    sizes = {entry["name"]: entry["size"] for index in range(2) for entry in tree.ls(f"/batch/{index}")}
    assert sizes == {path: len(data) for path, data in files.items()}

    paths = ["/batch/1/1", "/batch/missing", "/batch/0"]
    results = tree.cat(paths, on_error="return")
    assert [type(results[path]) for path in paths] == [bytes, FileNotFoundError, IsADirectoryError]
    assert tree.cat(paths, on_error="omit") == {"/batch/1/1": b"\1"}
    for path, error_type in [
        ("/", IsADirectoryError),
        ("/batch", IsADirectoryError),
        ("/batch/1/1/x", NotADirectoryError),
    ]:
        with pytest.raises(error_type):
            tree.pipe_file(path, b"data")

    tree.rm("/batch/0", recursive=True)
    assert tree.find("/") == sorted(path for path in files if path.startswith("/batch/1/"))


def test_pipe_commits_queued_writes_first(run: epochstore.Run) -> None:
    tree = FileSystem(run)
    with tree.open("data", "wb") as file:
        file.write(b"state")
        tree.pipe_file("complete", b"")
        assert FileSystem(run).cat_file("data") == b"state"
