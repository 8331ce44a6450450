"""fsspec files under a second thread, a failure or a competing creation at a chosen moment."""

from __future__ import annotations

import threading
from pathlib import Path
from typing import Any

import pytest
from fsspec.callbacks import Callback

import epochstore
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
