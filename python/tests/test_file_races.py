"""fsspec files under a second thread, a failure or a competing creation at a chosen moment."""

from __future__ import annotations

import concurrent.futures
import contextlib
import io
import itertools
import pickle
import random
import threading
import time
from pathlib import Path
from typing import Any
from unittest import mock

import fsspec
import pytest
from fsspec.callbacks import Callback
from fsspec.core import OpenFile, OpenFiles

import epochstore
from epochstore._open_files import _LINE_BUFFER_LIFETIME_SECONDS
from epochstore.files import FileSystem


class InterceptedFile:
    """Runs `thread` during the first native read or write, unless a lock blocks it."""

    def __init__(self, native: Any, thread: threading.Thread) -> None:
        self._native, self._thread = native, thread

    def __getattr__(self, name: str) -> Any:
        def call_method(*arguments: Any) -> Any:
            if name in ("read_at", "write_at") and self._thread.ident is None:
                self._thread.start()
                self._thread.join(0.5)
            return getattr(self._native, name)(*arguments)

        return call_method


def test_threads_use_distinct_positions(run: epochstore.Run) -> None:
    tree, parts = FileSystem(run), []
    with tree.open("file", "wb") as file:
        thread = threading.Thread(target=file.write, args=[b"b"])
        file._native_file = InterceptedFile(file._native_file, thread)
        file.write(b"a")
        thread.join()
    with tree.open("file", "rb") as file:
        thread = threading.Thread(target=lambda: parts.append(file.read(1)))
        file._native_file = InterceptedFile(file._native_file, thread)
        parts.append(file.read(1))
        thread.join()
    assert sorted(parts) == [b"a", b"b"]


def test_failed_upload_keeps_the_old_file(run: epochstore.Run, tmp_path: Path) -> None:
    class FailingCallback(Callback):
        def relative_update(self, inc: int = 1) -> None:
            assert tree.cat("/", recursive=True) == {"/file": b"old"}
            raise RuntimeError("injected")

    tree = FileSystem(run)
    tree.pipe_file("file", b"old")
    (tmp_path / "file").write_bytes(b"new")
    with pytest.raises(RuntimeError, match="injected"):
        tree.put_file(str(tmp_path / "file"), "file", FailingCallback())
    assert (tree.cat_file("file"), tree._get_native().list_names(b"/")) == (b"old", [b"file"])


def test_exclusive_commit_keeps_a_file_created_meanwhile(run: epochstore.Run) -> None:
    tree = FileSystem(run)
    with pytest.raises(FileExistsError), tree.transaction:
        tree.pipe_file("file", b"first", mode="create")
        FileSystem(run).pipe_file("file", b"second")
    assert tree.cat_file("file") == b"second"


def test_removal_of_a_directory_removes_abandoned_files(run: epochstore.Run) -> None:
    tree = FileSystem(run)
    tree._open("/output/file", "wb", autocommit=False).close()
    tree.rm("output", recursive=True)
    assert not tree.exists("output")


def test_rename_succeeds_during_the_close_of_another_file(run: epochstore.Run) -> None:
    def close_and_send(*arguments: Any) -> None:
        del file._send_appends
        file.close()
        file._send_appends(*arguments)

    tree = FileSystem(run)
    tree.pipe_file("source", b"data")
    file = tree.open("log", "ab")
    file.write(b"line")
    file._send_appends = close_and_send
    tree.mv("source", "target")
    assert tree.cat("/", recursive=True) == {"/log": b"line", "/target": b"data"}


def test_reported_append_failure_prevents_only_renames_of_its_file(run: epochstore.Run) -> None:
    class FullFile:
        def append(self, data: object) -> int:
            raise epochstore.NoSpaceError("injected")

    tree = FileSystem(run)
    tree.pipe_file("source", b"data")
    file = tree.open("log", "ab")
    tree.mv("log", "output/log")
    file._native_file = FullFile()
    file.write(b"line")
    try:
        for source in ("source", "output/log", "output"):
            with pytest.raises(epochstore.NoSpaceError):
                tree.replace(source, "target")
        tree.mv("source", "target")
    finally:
        with pytest.raises(epochstore.NoSpaceError):
            file.close()
    assert tree.cat_file("target") == b"data"


def test_readline_and_a_new_loop_see_confirmed_writes(run: epochstore.Run, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("epochstore._open_files._LINE_BUFFER_LIFETIME_SECONDS", 3600)
    tree = FileSystem(run)
    tree.pipe_file("file", b"a\n" * 4)
    with tree.open("file") as reader, tree.open("file", "r+b") as writer:
        assert reader.readline() == b"a\n"
        for line, read_line in [(b"b\n", reader.readline), (b"c\n", lambda: next(iter(reader)))]:
            writer.seek(0)
            writer.write(line * 4)
            writer.flush()
            assert read_line() == line


def test_staged_file_is_in_the_shard_of_its_target(run: epochstore.Run) -> None:
    tree = FileSystem(run)
    for name in "abcdefgh":
        with tree.transaction, tree.open(name, "wb") as file:
            assert epochstore._native.FileSystem.is_same_shard(name.encode(), file.path.rpartition("/")[2].encode())


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="journal/bugs/fsspec/fsspec-text-buffer.md")
@pytest.mark.parametrize("is_local", [False, True])
def test_running_loop_sees_an_overwrite(
    run: epochstore.Run, monkeypatch: pytest.MonkeyPatch, tmp_path: Path, is_local: bool
) -> None:
    monkeypatch.setattr("epochstore._open_files._LINE_BUFFER_LIFETIME_SECONDS", 3600)
    open_file: Any = open if is_local else FileSystem(run).open
    with open_file(path := str(tmp_path / "file"), "wb") as writer:
        writer.write(b"a\na\n")
    with open_file(path, "rb") as reader:
        assert next(lines := iter(reader)) == b"a\n"
        with open_file(path, "r+b") as writer:
            writer.write(b"b\nb\n")
        assert next(lines) == b"b\n"


@pytest.mark.parametrize("is_loop", [False, True])
def test_long_line_has_one_version(run: epochstore.Run, monkeypatch: pytest.MonkeyPatch, is_loop: bool) -> None:
    def read_and_overwrite(offset: int, byte_count: int) -> bytes:
        data: bytes = read_range(offset, byte_count)
        with tree.open("state", "r+b") as writer:
            writer.write(lines[1])
        return data

    tree, lines = FileSystem(run), [letter * 100_000 + b"\n" for letter in (b"a", b"b")]
    tree.pipe("state", lines[0])
    with tree.open("state", "rb") as reader:
        read_range = reader._read_range
        monkeypatch.setattr(reader, "_read_range", read_and_overwrite)
        assert len(set(next(iter(reader)) if is_loop else reader.readline())) == 2
        assert reader.tell() == len(lines[0])


@pytest.mark.parametrize("protocol", ["simplecache", "filecache"])
def test_exclusive_creation_through_a_cache_replaces_nothing(run: epochstore.Run, protocol: str) -> None:
    tree = FileSystem(run)
    cache = fsspec.filesystem(protocol, fs=tree, skip_instance_cache=True)
    tree.pipe("result", b"old")
    with pytest.raises(FileExistsError), cache.open("result", "xb") as file:
        file.write(b"new")
    with pytest.raises(epochstore.InvalidArgumentError), cache.transaction, cache.open("result", "xb") as file:
        file.write(b"new")
    files = fsspec.open_files([f"{protocol}::epochstore://{run.name}/result"], "xb", epochstore={"pool": run.pool.path})
    with pytest.raises(epochstore.InvalidArgumentError), files as (file,):
        file.write(b"new")
    assert cache.cat("result") == b"old"
    tree.rm("result")
    with cache.open("result", "xb") as file:
        file.write(b"new")
    assert cache.cat("result") == b"new"


@pytest.mark.parametrize("protocol", ["simplecache", "filecache"])
@pytest.mark.parametrize("mode", ["ab", "a+b", "a", "r+b", "rb+", "r+"])
def test_update_through_a_cache_is_refused(run: epochstore.Run, protocol: str, mode: str) -> None:
    def expect_refusal() -> Any:
        return pytest.raises(epochstore.InvalidArgumentError, match="use the plain epochstore:// URL")

    tree = FileSystem(run)
    cache = fsspec.filesystem(protocol, fs=tree, skip_instance_cache=True)
    tree.pipe("log", b"A")
    assert cache.cat("log") == b"A"
    with tree.open("log", "ab") as file:
        file.write(b"B")
    for path in ["log", "missing"]:
        url, options = f"{protocol}::epochstore://{run.name}/{path}", {"pool": run.pool.path}
        with expect_refusal():
            cache.open(path, mode)
        with expect_refusal(), cache.transaction:
            cache.open(path, mode)
        with expect_refusal():
            fsspec.filesystem(protocol, fs=tree, compression="gzip", skip_instance_cache=True).open(path, mode)
        with expect_refusal(), fsspec.open(url, mode, epochstore=options):
            pass
        with expect_refusal(), fsspec.open_files([url], mode, epochstore=options):
            pass
    assert (tree.cat("log"), cache.cat("log")) == (b"AB", b"A")
    assert not tree.exists("missing")


@pytest.mark.parametrize("is_list", [False, True])
@pytest.mark.parametrize("is_cached", [False, True])
def test_cached_read_keeps_an_open_write(run: epochstore.Run, tmp_path: Path, is_list: bool, is_cached: bool) -> None:
    tree, path = FileSystem(run), "/file"
    cache = fsspec.filesystem("filecache", fs=tree, cache_storage=str(tmp_path), skip_instance_cache=True)
    tree.pipe(path, b"old")
    if is_cached:
        cache.cat(path)
    with OpenFiles([OpenFile(cache, path, "wb")], mode="wb", fs=cache) if is_list else cache.open(path, "wb") as opened:
        file = opened[0] if is_list else opened
        file.write(b"new")
        file.flush()
        with cache.open(path) as reader:
            assert reader.read() == b"old"
    assert (tree.cat(path), cache.cat(path)) == (b"new", b"new")
    assert not [*tmp_path.rglob("*staged*")]


@pytest.mark.parametrize("encoding", ["utf-8", "latin-1"])
@pytest.mark.parametrize("size", [None, 7, 5000])
def test_text_read_can_be_repeated_after_any_failure(run: epochstore.Run, encoding: str, size: int | None) -> None:
    def read_or_fail(buffer: Any) -> int:
        if next(call_indexes) % 11 == 10:
            raise epochstore.UnavailableError("injected")
        return int(read_into(buffer))

    tree, text = FileSystem(run), "".join(f"{index}\xe9\r\n" for index in range(30_000))
    tree.pipe("file", text.encode(encoding))
    parts: list[str] = []
    call_indexes, failure_count = itertools.count(), 0
    with tree.open("file", "r", encoding=encoding) as file:
        read_into, file.buffer.readinto = file.buffer.readinto, read_or_fail
        while failure_count < 100 and parts[-1:] != [""]:
            try:
                parts.append(next(file, "") if size is None else file.read(size))
            except epochstore.UnavailableError:
                failure_count += 1
    assert failure_count > 0
    assert "".join(parts) == text.replace("\r", "")


@pytest.mark.parametrize(("encoding", "cause"), [("utf-16", "is none of"), ("utf-8", "has changed")])
def test_text_read_is_refused_if_its_position_is_lost(run: epochstore.Run, encoding: str, cause: str) -> None:
    tree = FileSystem(run)
    tree.pipe("file", "one\ntw".encode(encoding))
    with tree.open("file", "r", encoding=encoding) as file:
        assert file.readline() == "one\n"
        failure = mock.patch.object(file.buffer, "readinto", side_effect=epochstore.UnavailableError("injected"))
        with failure, pytest.raises(epochstore.UnavailableError):
            file.readline()
        with tree.open("file", "r+b") as writer:
            writer.write("1\ntwo\n".encode(encoding))
        with pytest.raises(epochstore.InvalidArgumentError, match=cause):
            file.readline()
        file.seek(0)
        assert file.read() == "1\ntwo\n"


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="journal/bugs/fsspec/fsspec-repeated-text-read.md")
def test_cached_text_read_can_be_repeated_after_a_failure(run: epochstore.Run) -> None:
    tree, text = FileSystem(run), "0123456789" * 2000
    tree.pipe("file", text.encode())
    with tree.open("file", "r", cache_type="none") as file:
        first_character = file.read(1)
        failure = mock.patch.object(
            file.buffer._file, "_read_range", side_effect=epochstore.UnavailableError("injected")
        )
        with failure, pytest.raises(epochstore.UnavailableError):
            file.readline()
        assert len(first_character + file.readline()) == len(text)


@pytest.mark.parametrize("is_closed", [False, True])
@pytest.mark.parametrize("is_committed", [False, True])
def test_cached_write_waits_for_its_transaction(
    run: epochstore.Run, tmp_path: Path, is_committed: bool, is_closed: bool
) -> None:
    tree = FileSystem(run)
    cache = fsspec.filesystem("filecache", fs=tree, cache_storage=str(tmp_path), skip_instance_cache=True)
    tree.pipe("file", b"old")
    with contextlib.suppress(KeyError), cache.transaction:
        file = cache.open("file", "wb")
        file.write(b"new")
        if is_closed:
            file.close()
        assert (tree.cat("file"), cache.cat("file")) == (b"old", b"old")
        if not is_committed:
            raise KeyError
    assert tree.cat("file") == (b"new" if is_committed else b"old")
    file.close()
    assert tree.cat("file") == cache.cat("file") == (b"new" if is_committed else b"old")
    assert not [*tmp_path.rglob("*staged*")]


def test_cached_write_continues_after_the_close_of_a_pickled_copy(run: epochstore.Run, tmp_path: Path) -> None:
    cache = fsspec.filesystem("filecache", fs=FileSystem(run), cache_storage=str(tmp_path))
    with contextlib.closing(cache.open("file", "wb")) as file:
        with pickle.loads(pickle.dumps(file)) as file_copy:
            file_copy.write(b"copy")
        assert cache.cat("file") == b"copy"
        file.write(b"original")
    assert FileSystem(run).cat("file") == cache.cat("file") == b"original"


def test_cached_write_accepts_a_long_name(run: epochstore.Run, tmp_path: Path) -> None:
    cache = fsspec.filesystem("filecache", fs=FileSystem(run), cache_storage=str(tmp_path), same_names=True)
    with cache.open("n" * 255, "wb") as file:
        file.write(b"new")
    assert FileSystem(run).cat("n" * 255) == b"new"


@pytest.mark.parametrize("mode", ["r", "r+", "rb"])
@pytest.mark.parametrize("hint", [-1, 0, 100_000])
def test_readlines_can_be_repeated_after_a_failure(run: epochstore.Run, mode: str, hint: int) -> None:
    def begin_read_or_fail() -> Any:
        if raw_file.tell() > 50_000:
            raise epochstore.UnavailableError("injected")
        return begin_read()

    data = b"".join(b"%09d\n" % index for index in range(20_000))
    FileSystem(run).pipe("file", data)
    expected = io.BytesIO(data) if "b" in mode else io.StringIO(data.decode())
    with FileSystem(run).open("file", mode) as file:
        raw_file = getattr(file, "buffer", file)
        begin_read = raw_file._begin_read
        assert file.readline() == expected.readline()
        with mock.patch.object(raw_file, "_begin_read", begin_read_or_fail), pytest.raises(epochstore.UnavailableError):
            file.readlines(hint)
        assert file.readlines(hint) == io.IOBase.readlines(expected, hint)
        assert file.read() == expected.read()


@pytest.mark.parametrize("compression", ["gzip", "bz2", "xz"])
def test_close_of_an_appending_compressor_syncs_the_file(run: epochstore.Run, compression: str) -> None:
    """The first stream begins in an empty file."""
    for expected in (b"a", b"aa"):
        with OpenFile(FileSystem(run), "file", "ab", compression) as stream:
            stream.write(b"a")
            stream.close()
            with FileSystem(run).open("file", "rb", compression=compression) as reader:
                assert reader.read() == expected


def test_text_update_continues_after_failed_reads(run: epochstore.Run) -> None:
    tree, lines = FileSystem(run), [f"{index:08}\xe9\n" for index in range(3000)]
    tree.pipe("file", "".join(lines).encode())
    with tree.open("file", "r+", encoding="utf-8") as file:
        for index in range(0, 3000, 1000):
            file.seek(index * 11)
            file.write("0123456789\n")
            assert file.readline() == lines[index + 1]
            failure = mock.patch.object(file.buffer, "readinto", side_effect=epochstore.UnavailableError("injected"))
            with failure, pytest.raises(epochstore.UnavailableError):
                file.read(9980)
            assert (file.tell(), file.readline()) == ((index + 2) * 11, lines[index + 2])
            lines[index] = "0123456789\n"
    assert tree.cat("file").decode() == "".join(lines)


def test_read_of_a_detached_text_file_is_refused(run: epochstore.Run) -> None:
    FileSystem(run).pipe("file", b"a")
    file = FileSystem(run).open("file", "r")
    with file.detach(), pytest.raises(ValueError, match="detached"):
        file.read()


@pytest.mark.parametrize("compression", ["gzip", "bz2", "xz"])
def test_close_of_a_compressor_syncs_the_file(run: epochstore.Run, compression: str) -> None:
    """The lengths vary the padding of a bzip2 stream."""
    for length in range(0, 400, 17):
        open_file = OpenFile(FileSystem(run), "file", "wb", compression)
        with open_file as stream:
            stream.write(random.Random(length).randbytes(length))
            stream.close()
            assert not open_file.fobjects[0]._has_unreported_writes


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="journal/bugs/fsspec/fsspec-shared-text-file.md")
@pytest.mark.parametrize("is_local", [False, True])
def test_threads_read_each_cached_text_line_once(run: epochstore.Run, tmp_path: Path, is_local: bool) -> None:
    def refill_after_other_thread(byte_count: int) -> Any:
        del reader.buffer.read1, reader.buffer.read
        with concurrent.futures.ThreadPoolExecutor(1) as threads:
            lines.append(threads.submit(reader.readline).result())
        return reader.buffer.read(byte_count)

    tree, path = fsspec.filesystem("file") if is_local else FileSystem(run), tmp_path / "file"
    tree.pipe_file(str(path), "".join(f"{index:07}\n" for index in range(4096)).encode())
    lines: list[str] = []
    with path.open() if is_local else tree.open(str(path), "r", cache_type="readahead") as reader:
        vars(reader.buffer).update(read=refill_after_other_thread, read1=refill_after_other_thread)
        lines.extend([*reader])
    # The second refill replaces the other thread's 8 KiB of decoded text.
    assert sorted(map(int, lines)) == [*range(4096)]


@pytest.mark.parametrize("is_url", [False, True])
def test_threads_read_each_text_line_once(run: epochstore.Run, is_url: bool) -> None:
    tree, expected = FileSystem(run), [f"{index:05}\n" for index in range(20_000)]
    tree.pipe_file("file", "".join(expected).encode())
    url_file = fsspec.open(tree.unstrip_protocol("file"), "r", pool=run.pool.path)
    with url_file if is_url else tree.open("file", "r") as reader, concurrent.futures.ThreadPoolExecutor(4) as threads:
        lines = sorted(line for result in threads.map(list, [reader] * 4) for line in result)
    assert len(lines) == len(expected)
    assert lines == expected


@pytest.mark.parametrize(
    ("encoding", "prefix", "line_encoding"), [("utf-16", b"\xfe\xff", "utf-16-be"), ("iso2022_jp", b"", "iso2022_jp")]
)
def test_text_file_decodes_appended_lines(
    run: epochstore.Run, encoding: str, prefix: bytes, line_encoding: str
) -> None:
    tree = FileSystem(run)
    tree.pipe_file("file", prefix + "one\n".encode(line_encoding))
    with tree.open("file", "r", encoding=encoding) as reader:
        assert reader.read() == "one\n"
        with tree.open("file", "ab") as writer:
            writer.write("two\n".encode(line_encoding))
        time.sleep(_LINE_BUFFER_LIFETIME_SECONDS)
        assert reader.read() == "two\n"


def test_update_bypasses_block_cache(run: epochstore.Run, tmp_path: Path) -> None:
    tree = FileSystem(run)
    tree.pipe_file("file", b"000")
    cache = fsspec.filesystem("blockcache", fs=tree, cache_storage=str(tmp_path))
    for value in (b"1", b"2"):
        with cache.open("file", "r+b") as file:
            file.write(value)
        with cache.open("file") as file:
            assert file.read() == tree.cat_file("file") == value + b"00"
