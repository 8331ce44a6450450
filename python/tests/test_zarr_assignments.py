"""The small chunks of an assignment, and their directories, are committed together."""

from __future__ import annotations

import contextlib
import os
from concurrent.futures import ThreadPoolExecutor
from typing import Any
from unittest import mock

import numpy as np
import pytest
import zarr
from zarr.storage import FsspecStore, WrapperStore

import epochstore
from epochstore import _zarr_assignments
from epochstore.files import FileSystem
from epochstore.zarr_store import ZarrStore

VALUES = np.arange(1, 61, dtype="i4").reshape(5, 4, 3)


@pytest.fixture(params=["container", "url"])
def target(request: pytest.FixtureRequest, run: epochstore.Run) -> Any:
    return ZarrStore(run) if request.param == "container" else open_url_store(run)


def open_url_store(run: epochstore.Run) -> Any:
    return FsspecStore.from_url(f"epochstore://{run.name}/data.zarr", {"pool": run.pool.path})


def create_array(store: Any, shape: tuple[int, ...] = VALUES.shape) -> Any:
    return zarr.create_array(store, shape=shape, dtype="i4", chunks=(1,) * len(shape), compressors=None)


def count_chunk_commits(store: Any) -> int:
    return len(set(store._read_epochs([f"c/{z}/{y}/{x}" for z, y, x in np.ndindex(VALUES.shape)])) - {None})


@pytest.mark.parametrize("is_one_batch", [True, False])
def test_small_chunks_share_commits(target: Any, is_one_batch: bool) -> None:
    array = create_array(target)
    with mock.patch.object(_zarr_assignments, "_BATCH_BYTES_MAX", VALUES.nbytes // (1 if is_one_batch else 3)):
        array[:] = VALUES
    assert (count_chunk_commits(target) == 1) == is_one_batch
    np.testing.assert_array_equal(array[:], VALUES)
    array[:] = VALUES % 2
    np.testing.assert_array_equal(array[:], VALUES % 2)
    assert array.nchunks_initialized == VALUES.size // 2


def test_full_batch_accepts_no_chunks_of_concurrent_tasks(target: Any) -> None:
    """A batch could otherwise exceed the limit of a commit."""
    array, chunk_count_max = create_array(target), 4
    with (
        zarr.config.set({"async.concurrency": None}),
        mock.patch.object(_zarr_assignments, "_BATCH_BYTES_MAX", chunk_count_max * VALUES.itemsize - 1),
    ):
        array[:] = VALUES
    assert count_chunk_commits(target) == VALUES.size // chunk_count_max
    np.testing.assert_array_equal(array[:], VALUES)


def test_write_through_a_wrapper_is_committed_when_it_returns(target: Any) -> None:
    class CheckingStore(WrapperStore[Any]):
        async def set(self, key: str, value: Any) -> None:
            await super().set(key, value)
            if key.startswith("c/"):
                stored_states.append(await self._store.exists(key))

    stored_states: list[bool] = []
    create_array(CheckingStore(target), (3,))[:] = 1
    assert stored_states == [True] * 3


@pytest.mark.parametrize("error_type", [epochstore.ConditionFailedError, epochstore.UnavailableError])
def test_only_a_conflict_divides_a_batch(target: Any, error_type: type[Exception]) -> None:
    def commit_blobs(store: Any, conditions: Any, updates: Any, retries_conflicts: bool = True) -> int:
        if not retries_conflicts:
            raise error_type("injected")
        return original(store, conditions, updates)

    array, original = create_array(target), ZarrStore._commit_blobs
    with mock.patch.object(ZarrStore, "_commit_blobs", commit_blobs):
        if error_type is epochstore.UnavailableError:
            with pytest.raises(error_type):
                array[:] = VALUES
        else:
            array[:] = VALUES
    np.testing.assert_array_equal(array[:], VALUES * (error_type is epochstore.ConditionFailedError))


@pytest.mark.parametrize("has_conflict", [False, True])
def test_batched_update_of_part_of_a_chunk_keeps_its_condition(target: Any, has_conflict: bool) -> None:
    def commit_blobs(store: Any, conditions: Any, updates: Any, retries_conflicts: bool = True) -> int:
        if has_conflict and not retries_conflicts and "c/8" in updates:
            with ThreadPoolExecutor(1) as threads:
                threads.submit(array.__setitem__, np.s_[16:18], 7).result()
        return original(store, conditions, updates)

    array, original = zarr.create_array(target, data=np.ones(18, "i4"), chunks=(2,)), ZarrStore._commit_blobs
    with (
        zarr.config.set({"async.concurrency": 1}),
        mock.patch.object(ZarrStore, "_commit_blobs", commit_blobs),
        pytest.raises(epochstore.ConditionFailedError, match="'c/8'") if has_conflict else contextlib.nullcontext(),
    ):
        array[:17] = 2
    assert array[:].tolist() == [2] * 16 + ([7, 7] if has_conflict else [2, 1])


def test_threads_update_parts_of_the_same_chunks_without_conflicts(target: Any) -> None:
    def assign_column(index: int) -> None:
        for value in (1, 2, 3):
            array[:, index] = 10 * index + value

    array = zarr.create_array(target, shape=(6, 3), dtype="i4", chunks=(1, 3))
    with ThreadPoolExecutor(3) as threads:
        [*threads.map(assign_column, range(3))]
    assert array[:].tolist() == [[3, 13, 23]] * 6


def test_concurrent_batches_share_directories_and_chunks(run: epochstore.Run) -> None:
    """Each writer has its own chunk and a common one in every directory."""

    def assign_chunks(index: int) -> None:
        zarr.open_array(open_url_store(run), mode="r+").oindex[:, :, [index, 4]] = index + 1

    array = create_array(open_url_store(run), (3, 3, 5))
    with ThreadPoolExecutor(4) as threads:
        [*threads.map(assign_chunks, range(4))]
    assert (array[:, :, :4] == [1, 2, 3, 4]).all()
    assert np.isin(array[:, :, 4], [1, 2, 3, 4]).all()


def test_directories_beyond_one_commit_are_ordinary_ones(run: epochstore.Run) -> None:
    file_system, array = FileSystem(run), create_array(open_url_store(run), (257, 1))
    array[:] = 1
    assert array[:].all()
    assert sorted(int(os.path.basename(path)) for path in file_system.ls("data.zarr/c", False)) == [*range(257)]
    file_system.mkdir("expected")
    assert file_system.info("data.zarr/c/7")["mode"] == file_system.info("expected")["mode"]
    file_system.mv("data.zarr/c/7", "moved", recursive=True)
    assert file_system.ls("moved", False) == ["/moved/0"]


def test_file_at_a_directory_path_fails_a_batch(run: epochstore.Run) -> None:
    array = create_array(open_url_store(run), (3, 1))
    FileSystem(run).pipe_file("data.zarr/c/1", b"text")
    with pytest.raises(NotADirectoryError):
        array[:] = 1
    assert FileSystem(run).cat_file("data.zarr/c/1") == b"text"
