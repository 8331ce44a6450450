"""The fsspec file system, with fsspec's own abstract tests."""

from __future__ import annotations

import errno
import os
import pickle
from pathlib import Path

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
