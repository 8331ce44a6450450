"""Zarr operations with a failure, or another writer's operation, between any two of their requests."""

from __future__ import annotations

import asyncio
import concurrent.futures
import contextlib
import itertools
import pickle
import subprocess
import sys
import threading
from collections.abc import Callable, Iterator
from typing import Any
from unittest import mock

import numpy as np
import pytest
import xarray
import zarr
from xarray.backends.zarr import DIMENSION_KEY
from zarr.core.buffer import cpu

import epochstore
from epochstore import _zarr_metadata, _zarr_shapes, _zarr_transactions, _zarr_updates, _zarr_xarray
from epochstore.zarr_store import ZarrStore
from local_pool import wait_until
from zarr_support import fail_after_deleting_commit

pytestmark = pytest.mark.filterwarnings("ignore:Consolidated metadata")
DEFAULT_APPEND_TIMEOUT_SECONDS = _zarr_shapes._APPEND_TIMEOUT_SECONDS
LAYOUTS = [{"chunks": (2,)}, {"chunks": (1,), "shards": (2,)}, {"chunks": (2,), "zarr_format": 2}]


@pytest.fixture(autouse=True)
def split_commits(monkeypatch: pytest.MonkeyPatch) -> Iterator[None]:
    """Make small operations take several commits in sequence, and make no writer wait for another."""
    monkeypatch.setattr(_zarr_transactions, "_METADATA_BYTES_MAX", 1000)
    monkeypatch.setattr(_zarr_shapes, "_APPEND_TIMEOUT_SECONDS", 0)
    monkeypatch.setattr(_zarr_updates, "_QUEUE_TIMEOUT_SECONDS", 0)
    with zarr.config.set({"async.concurrency": 1}):
        yield


@contextlib.contextmanager
def intercept_call(owner: type, name: str, call_index: int, action: Callable[[], object]) -> Iterator[threading.Event]:
    """Run `action` in another thread before the call `call_index` of a method. Yield whether it has run."""
    original, indexes, has_run = getattr(owner, name), itertools.count(), threading.Event()

    def call_method(*arguments: Any) -> Any:
        if next(indexes) == call_index:
            has_run.set()
            with concurrent.futures.ThreadPoolExecutor(1) as threads:
                threads.submit(action).result()
        return original(*arguments)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(owner, name, call_method)
        yield has_run


def raise_outage() -> None:
    raise epochstore.UnavailableError("injected")


def commit_removals(store: ZarrStore, conditions: Any, updates: Any, commit: Any = ZarrStore._commit_blobs) -> Any:
    if any(value is not None for value in updates.values()):
        raise epochstore.NoSpaceError("injected")
    return commit(store, conditions, updates)


def create_array(store: ZarrStore, length: int, layout: dict[str, Any]) -> Any:
    return zarr.create_array(store, name="a", data=np.ones(length, "i4"), fill_value=0, overwrite=True, **layout)


def read_after_growth(store: ZarrStore) -> Any:
    """Return the elements, and check that growth adds only the fill value."""
    array = zarr.open_array(store, path="a")
    values = array[:].tolist()
    array.resize(24)
    assert array[:].tolist() == values + [0] * (24 - len(values))
    return values


@pytest.mark.parametrize("layout", LAYOUTS)
@pytest.mark.parametrize("is_append", [True, False])
def test_failed_shape_change_applies_entirely_or_not_at_all(
    store: ZarrStore, layout: dict[str, Any], is_append: bool
) -> None:
    for commit_index in itertools.count():
        array, expected = create_array(store, 9, layout), [1] * 9
        with (
            intercept_call(ZarrStore, "_commit_blobs", commit_index, raise_outage) as has_run,
            contextlib.suppress(epochstore.UnavailableError),
        ):
            array.append([2] * 8) if is_append else array.resize(1)
            expected = [1] * 9 + [2] * 8 if is_append else [1]
        assert (array.shape, read_after_growth(store)) == ((len(expected),), expected)
        if not has_run.is_set():
            break
    assert commit_index >= 3


@pytest.mark.parametrize("layout", LAYOUTS)
def test_paused_append_follows_a_concurrent_one(store: ZarrStore, layout: dict[str, Any]) -> None:
    for commit_index in range(3):
        array = create_array(store, 3, layout)
        with intercept_call(
            ZarrStore, "_commit_blobs", commit_index, lambda: zarr.open_array(store, path="a").append([3, 3])
        ):
            array.append([2] * 8)
        assert read_after_growth(store) == [1, 1, 1, 3, 3] + [2] * 8


@pytest.mark.parametrize("layout", LAYOUTS)
def test_paused_shrink_keeps_a_concurrent_append(store: ZarrStore, layout: dict[str, Any]) -> None:
    for commit_index in range(4):
        array = create_array(store, 9, layout)
        with (
            intercept_call(
                ZarrStore, "_commit_blobs", commit_index, lambda: zarr.open_array(store, path="a").append([3] * 5)
            ),
            contextlib.nullcontext() if commit_index else pytest.raises(epochstore.ConditionFailedError),
        ):
            array.resize(1)
        assert read_after_growth(store) == [1] * (1 if commit_index else 9) + [3] * 5


@pytest.mark.parametrize("layout", LAYOUTS)
def test_failed_deletion_leaves_all_elements_or_none(store: ZarrStore, layout: dict[str, Any]) -> None:
    for commit_index in range(3):
        create_array(store, 12, layout)
        group = zarr.consolidate_metadata(store)
        if commit_index and type(store) is not ZarrStore:
            # At a URL, native code makes the later commits.
            with fail_after_deleting_commit(store):
                del group["a"]
        else:
            with (
                intercept_call(ZarrStore, "_commit_blobs", commit_index, raise_outage),
                pytest.raises(epochstore.Error),
            ):
                del group["a"]
        assert list(zarr.open_consolidated(store)) == ([] if commit_index else ["a"])
        store.set_sync("a/later", cpu.Buffer.from_bytes(b"value"))
        if commit_index:
            zarr.create_array(store, name="a", shape=12, dtype="i4", fill_value=0, **layout)
        assert read_after_growth(store) == [0 if commit_index else 1] * 12
        assert store.get_sync("a/later") is not None


@pytest.mark.parametrize("layout", LAYOUTS)
def test_deletion_without_space_for_consolidated_metadata_changes_nothing(
    store: ZarrStore, layout: dict[str, Any]
) -> None:
    create_array(store, 12, layout)
    group = zarr.consolidate_metadata(store)
    with pytest.MonkeyPatch.context() as patch, pytest.raises(epochstore.NoSpaceError, match="delete_dir"):
        patch.setattr(_zarr_transactions, "_METADATA_BYTES_MAX", 1 << 20)
        patch.setattr(ZarrStore, "_commit_blobs", commit_removals)
        del group["a"]
    assert zarr.open_consolidated(store)["a"][:].tolist() == [1] * 12


@pytest.mark.parametrize("layout", LAYOUTS)
def test_delete_dir_without_space_frees_a_consolidated_member(store: ZarrStore, layout: dict[str, Any]) -> None:
    create_array(store, 12, layout)
    group = zarr.consolidate_metadata(store)
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(_zarr_transactions, "_METADATA_BYTES_MAX", 1 << 20)
        patch.setattr(ZarrStore, "_commit_blobs", commit_removals)
        asyncio.run(store.delete_dir("a"))
    assert asyncio.run(store.is_empty("a"))
    del group["a"]
    assert list(zarr.open_consolidated(store)) == []


@pytest.mark.parametrize("layout", LAYOUTS)
def test_shrink_covers_an_unfinished_cleanup(store: ZarrStore, layout: dict[str, Any]) -> None:
    array = create_array(store, 12, layout)
    with intercept_call(ZarrStore, "_commit_blobs", 1, raise_outage):
        array.resize(5)
    array.resize(3)
    assert read_after_growth(store) == [1] * 3


def test_deletion_without_space_for_its_marker_changes_nothing(run: epochstore.Run) -> None:
    store = ZarrStore(run)
    create_array(store, 12, LAYOUTS[0])
    with pytest.MonkeyPatch.context() as patch, pytest.raises(epochstore.NoSpaceError):
        patch.setattr(ZarrStore, "_commit_blobs", commit_removals)
        with intercept_call(ZarrStore, "_commit_blobs", 2, raise_outage):
            asyncio.run(store.delete_dir("a"))
    assert read_after_growth(store) == [1] * 12


def test_dask_append_repeats_a_conflicting_chunk_write(store: ZarrStore, monkeypatch: pytest.MonkeyPatch) -> None:
    def commit_blobs(store: ZarrStore, conditions: Any, updates: Any) -> int:
        if "a/c/0" in updates and next(write_indexes) == 0:
            raise epochstore.ConditionFailedError("injected")
        return original(store, conditions, updates)

    original, write_indexes = ZarrStore._commit_blobs, itertools.count()
    xarray.Dataset({"a": ("time", [1])}).to_zarr(store, encoding={"a": {"chunks": (4,)}})
    monkeypatch.setattr(ZarrStore, "_commit_blobs", commit_blobs)
    xarray.Dataset({"a": ("time", [2])}).chunk().to_zarr(store, append_dim="time")
    assert zarr.open_array(store, path="a")[:].tolist() == [1, 2]


@pytest.mark.parametrize("is_deleted", [False, True])
def test_paused_assignment_does_not_outlive_its_elements(store: ZarrStore, is_deleted: bool) -> None:
    array = create_array(store, 8, LAYOUTS[0])

    def remove_elements() -> None:
        create_array(store, 2, LAYOUTS[0]) if is_deleted else zarr.open_array(store, path="a").resize(2)

    with intercept_call(ZarrStore, "_commit_blobs", 0, remove_elements), pytest.raises(epochstore.ConditionFailedError):
        array[4:] = 5
    array[1] = 6
    array.oindex[[0]] = 7
    with pytest.raises(epochstore.ConditionFailedError):
        array.vindex[[0, 2]] = 8
    assert read_after_growth(store) == [7, 6]


def test_failed_assignment_stores_no_further_chunk(store: ZarrStore) -> None:
    array = create_array(store, 200, LAYOUTS[0])

    async def assign_twice() -> None:
        with pytest.raises(epochstore.UnavailableError):
            await array._async_array.setitem(slice(None), 2)
        await array._async_array.setitem(slice(198, None), 3)
        await asyncio.gather(*asyncio.all_tasks() - {asyncio.current_task()}, return_exceptions=True)

    with intercept_call(ZarrStore, "_commit_blobs", 0, raise_outage):
        asyncio.run(assign_twice())
    assert array[198:].tolist() == [3, 3]


@pytest.mark.parametrize("zarr_format", [2, 3])
def test_paused_consolidation_keeps_a_later_one(store: ZarrStore, zarr_format: int) -> None:
    array = create_array(store, 2, {"zarr_format": zarr_format})
    with contextlib.ExitStack() as stack:

        def consolidate_append() -> None:
            array.append([2])
            zarr.consolidate_metadata(store)
            # The paused commit proceeds, and the repetition after its conflict fails.
            stack.enter_context(intercept_call(ZarrStore, "_commit_blobs", 0, raise_outage))

        stack.enter_context(intercept_call(ZarrStore, "_commit_blobs", 0, consolidate_append))
        with pytest.raises(epochstore.UnavailableError):
            zarr.consolidate_metadata(store)
    assert zarr.open_consolidated(store)["a"].shape == (3,)


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="journal/bugs/zarr/zarr-starved-consolidation.md")
def test_consolidation_beyond_the_history_window_finishes(store: ZarrStore, monkeypatch: pytest.MonkeyPatch) -> None:
    async def append_and_save(*arguments: Any, **options: Any) -> None:
        # The first pass is the one at an epoch.
        if (pass_index := next(pass_indexes, None)) == 0:
            raise epochstore.EpochReclaimedError("injected")
        assert pass_index is not None, "every pass has conflicted"
        await asyncio.get_running_loop().run_in_executor(None, array.append, [2])
        await save_metadata(*arguments, **options)

    array, pass_indexes, save_metadata = create_array(store, 2, {}), iter(range(4)), zarr.AsyncGroup._save_metadata
    monkeypatch.setattr(zarr.AsyncGroup, "_save_metadata", append_and_save)
    zarr.consolidate_metadata(store)


def test_concurrent_creation_is_refused_or_opens_the_array(store: ZarrStore) -> None:
    with (
        intercept_call(ZarrStore, "_commit_blobs", 0, lambda: create_array(store, 2, {})),
        pytest.raises(zarr.errors.ContainsArrayError),
    ):
        zarr.create_array(store, name="a", data=np.full(2, 5, "i4"))
    del zarr.open_group(store)["a"]
    with intercept_call(ZarrStore, "_commit_blobs", 0, lambda: create_array(store, 2, {})):
        assert zarr.open_array(store, path="a", mode="a", shape=2, dtype="i4")[:].tolist() == [1, 1]


@pytest.mark.parametrize("layout", LAYOUTS)
def test_hierarchy_finishes_a_deletion_and_detects_a_creation(store: ZarrStore, layout: dict[str, Any]) -> None:
    nodes = {"a": create_array(store, 12, layout).metadata}
    with fail_after_deleting_commit(store):
        asyncio.run(store.delete_dir("a"))
    assert dict(zarr.create_hierarchy(store=store, nodes=nodes | {"b/c": nodes["a"]})).keys() == {"a", "b", "b/c"}
    assert read_after_growth(store) == [0] * 12
    asyncio.run(store.delete_dir("a"))
    with (
        intercept_call(ZarrStore, "_commit_blobs", 0, lambda: create_array(store, 2, layout)),
        pytest.raises(zarr.errors.ContainsArrayError),
    ):
        dict(zarr.create_hierarchy(store=store, nodes=nodes))
    assert read_after_growth(store) == [1, 1]


@pytest.mark.parametrize("is_reopened", [False, True])
def test_unfinished_deletion_removes_no_later_write(store: ZarrStore, is_reopened: bool) -> None:
    options: dict[str, Any] = {"mode": "a", "shape": 2, "dtype": "i4"}
    *_, array = (zarr.open_array(store, path=f"group/{index}", **options) for index in range(4))
    with fail_after_deleting_commit(store):
        asyncio.run(store.delete_dir("group"))
    if is_reopened:
        zarr.open_array(store, path=array.path, **options)[:] = 5
        zarr.open_array(store, path="group/4", **options)
        assert zarr.open_array(store, path=array.path, mode="r")[:].tolist() == [5, 5]
    else:
        with pytest.raises(FileNotFoundError):
            array[:] = 5


@pytest.mark.parametrize("is_url", [False, True])
def test_shard_read_sees_one_version(run: epochstore.Run, is_url: bool) -> None:
    store = f"epochstore://{run.name}/a" if is_url else ZarrStore(run)
    options = {"storage_options": {"pool": run.pool.path}} if is_url else {}
    array = zarr.create_array(store, shape=4, chunks=(1,), shards=(4,), dtype="i4", compressors=None, **options)
    array[3] = 3
    owner, name = type(array.store), "_read_blob"
    with intercept_call(owner, name, 1, lambda: array.__setitem__(0, 9)) as has_run:
        assert array[3] == 3
    assert has_run.is_set()


def test_failed_dataset_append_keeps_variables_aligned(store: ZarrStore) -> None:
    def build_record(value: int) -> xarray.Dataset:
        return xarray.Dataset({name: ("time", [value]) for name in "ab"})

    build_record(0).to_zarr(store)
    for commit_index in itertools.count():
        with (
            intercept_call(ZarrStore, "_commit_blobs", commit_index, raise_outage) as has_run,
            contextlib.suppress(epochstore.UnavailableError),
        ):
            build_record(commit_index).to_zarr(store, append_dim="time", consolidated=False)
        assert zarr.open_array(store, path="a").shape == zarr.open_array(store, path="b").shape
        if not has_run.is_set():
            break
    assert xarray.open_zarr(store).isel(time=[-1]).equals(build_record(commit_index))


def build_records(values: list[int]) -> xarray.Dataset:
    return xarray.Dataset({"a": ("time", values)}, {"time": values})


def build_lazy_records(values: list[int], compute_block: Callable[[Any], Any]) -> xarray.Dataset:
    records = build_records(values).chunk(time=1)
    return records.copy(data={"a": records["a"].data.map_blocks(compute_block, meta=np.empty(0, int))})


@pytest.mark.parametrize("zarr_format", [2, 3])
def test_failed_dataset_append_adds_all_records_or_none(store: ZarrStore, zarr_format: int) -> None:
    encoding = {name: {"chunks": (2,)} for name in ("a", "time")}
    for commit_index in itertools.count():
        build_records([1]).to_zarr(store, mode="w", zarr_format=zarr_format, encoding=encoding)
        with (
            intercept_call(ZarrStore, "_commit_blobs", commit_index, raise_outage) as has_run,
            contextlib.suppress(epochstore.UnavailableError),
        ):
            build_records([2] * 6).to_zarr(store, append_dim="time")
        assert zarr.open_array(store, path="time")[:].tolist() == read_after_growth(store) in ([1], [1] + [2] * 6)
        if not has_run.is_set():
            break


@pytest.mark.parametrize("zarr_format", [2, 3])
@pytest.mark.parametrize("is_consolidated", [False, True])
def test_failed_dask_append_is_reverted(store: ZarrStore, zarr_format: int, is_consolidated: bool) -> None:
    options: dict[str, Any] = {"zarr_format": zarr_format, "consolidated": is_consolidated}
    build_records([1]).to_zarr(store, **options)
    with pytest.raises(epochstore.UnavailableError):
        build_lazy_records([2], lambda _: raise_outage()).to_zarr(store, append_dim="time", **options)
    assert xarray.open_zarr(store, **options).equals(build_records([1]))
    build_lazy_records([2], np.copy).to_zarr(store, append_dim="time", **options)
    assert xarray.open_zarr(store, **options).equals(build_records([1, 2]))


def test_task_of_reverted_append_cannot_overwrite_later_records(store: ZarrStore) -> None:
    def capture_targets(sources: Any, targets: Any, **options: Any) -> None:
        pickled_targets.extend(map(pickle.dumps, targets))
        raise_outage()

    pickled_targets: list[bytes] = []
    build_records([1]).to_zarr(store)
    for _ in range(2):
        with pytest.MonkeyPatch.context() as patch, pytest.raises(epochstore.UnavailableError):
            patch.setattr("dask.array.store", capture_targets)
            build_lazy_records([2], np.copy).to_zarr(store, append_dim="time")
    build_records([3]).to_zarr(store, append_dim="time")
    for target in map(pickle.loads, pickled_targets):
        with pytest.raises(epochstore.ConditionFailedError, match="reverted"):
            target[1:2] = 2
    assert xarray.open_zarr(store).equals(build_records([1, 3]))


@pytest.mark.parametrize("is_replaced", [False, True])
def test_failed_dask_append_keeps_later_records(store: ZarrStore, is_replaced: bool) -> None:
    def append_and_fail(block: Any) -> None:
        array = zarr.open_array(store, path="a")
        if is_replaced:
            array.resize(1)
        array.append([3])
        raise_outage()

    build_records([1]).to_zarr(store)
    with pytest.raises(epochstore.UnavailableError, match="injected"):
        build_lazy_records([2], append_and_fail).to_zarr(store, append_dim="time")
    assert read_after_growth(store) == [1, 3]


@pytest.mark.parametrize("store", ["container"], indirect=True)
@pytest.mark.parametrize("layout", LAYOUTS)
def test_dask_append_without_cleanup_adds_all_records_or_none(store: ZarrStore, layout: dict[str, Any]) -> None:
    def commit_until_outage(*arguments: Any) -> int:
        if next(remaining_counts) <= 0:
            raise_outage()
        return original(*arguments)

    original, encoding = ZarrStore._commit_blobs, dict(layout)
    options: dict[str, Any] = {"zarr_format": encoding.pop("zarr_format", 3), "consolidated": False}
    for commit_count in itertools.count():
        build_records([1]).to_zarr(store, mode="w", encoding={"a": encoding}, **options)
        remaining_counts, expected = itertools.count(commit_count, -1), [1]
        with pytest.MonkeyPatch.context() as patch, contextlib.suppress(epochstore.UnavailableError):
            patch.setattr(ZarrStore, "_commit_blobs", commit_until_outage)
            build_records([2, 3, 4]).chunk(time=(1, 2)).to_zarr(store, append_dim="time", **options)
            expected = [1, 2, 3, 4]
        assert zarr.open_array(store, path="time")[:].tolist() == read_after_growth(store) == expected
        if expected != [1]:
            break


@pytest.mark.parametrize("paused_key", ["a/c/1", "a/zarr.json"])
def test_fenced_dask_append_stores_nothing(store: ZarrStore, monkeypatch: pytest.MonkeyPatch, paused_key: str) -> None:
    def fence_and_commit(store: ZarrStore, conditions: Any, updates: Any) -> int:
        if paused_key in updates and next(write_indexes) == 0:
            with concurrent.futures.ThreadPoolExecutor(1) as threads:
                threads.submit(array.resize, 1).result()
        return original(store, conditions, updates)

    build_records([1]).to_zarr(store)
    original, write_indexes, array = ZarrStore._commit_blobs, itertools.count(), zarr.open_array(store, path="a")
    monkeypatch.setattr(ZarrStore, "_commit_blobs", fence_and_commit)
    with pytest.raises(epochstore.ConditionFailedError, match="reverted"):
        build_lazy_records([2], np.copy).to_zarr(store, append_dim="time")
    assert zarr.open_array(store, path="time")[:].tolist() == read_after_growth(store) == [1]


@pytest.mark.parametrize("is_pickled", [False, True])
def test_dask_append_renews_its_markers(store: ZarrStore, monkeypatch: pytest.MonkeyPatch, is_pickled: bool) -> None:
    def wait_for_renewal(block: Any) -> Any:
        initial_epochs = store._read_epochs(keys)
        wait_until(lambda: {*store._read_epochs(keys)}.isdisjoint([None, *initial_epochs]))
        return block

    def run_task(sources: Any, targets: Any, **options: Any) -> None:
        copied_targets.append(pickle.loads(pickle.dumps(targets[0])))
        copied_targets[0][1:2] = wait_for_renewal(2)

    copied_targets: list[Any] = []
    keys = [*map(_zarr_transactions.format_shape_marker_key, ["a", "time"])]
    build_records([1]).to_zarr(store)
    if is_pickled:
        monkeypatch.setattr("dask.array.store", run_task)
    build_lazy_records([2], wait_for_renewal).to_zarr(store, append_dim="time")
    if is_pickled:
        # A scheduler may repeat a task after the commit.
        copied_targets[0][1:2] = 2
    assert store._read_epochs(keys) == [None, None]
    assert xarray.open_zarr(store).equals(build_records([1, 2]))


# Not strict: a renewal that the host delays for the whole timeout lets the resize proceed.
@pytest.mark.xfail(raises=AssertionError, strict=False, reason="journal/bugs/xarray/xarray-paused-dask-worker.md")
def test_paused_dask_task_does_not_delay_a_resize(store: ZarrStore, monkeypatch: pytest.MonkeyPatch) -> None:
    def wait_for_resize(block: Any) -> None:
        thread.start()
        thread.join(DEFAULT_APPEND_TIMEOUT_SECONDS + 2)
        assert not thread.is_alive()
        raise_outage()

    monkeypatch.setattr(_zarr_shapes, "_APPEND_TIMEOUT_SECONDS", DEFAULT_APPEND_TIMEOUT_SECONDS)
    build_records([1]).to_zarr(store)
    thread = threading.Thread(target=zarr.open_array(store, path="a").resize, args=[(3,)])
    try:
        with pytest.raises(epochstore.UnavailableError, match="injected"):
            build_lazy_records([2], wait_for_resize).to_zarr(store, append_dim="time")
    finally:
        thread.join()


def test_attribute_change_waits_for_the_commit_of_a_dask_append(
    store: ZarrStore, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def check_waiting(*_: object) -> None:
        with pytest.raises(asyncio.TimeoutError):
            await asyncio.wait_for(_zarr_shapes.read_outer_shape(transaction, array, changes_shape=False), 0.5)

    transaction = _zarr_transactions.Transaction(store)
    build_records([1]).to_zarr(store)
    array = zarr.open_array(store, path="a")._async_array
    monkeypatch.setattr(_zarr_shapes, "_APPEND_TIMEOUT_SECONDS", 3600)
    monkeypatch.setattr("epochstore._zarr_xarray._check_added_arrays", check_waiting)
    build_lazy_records([2], np.copy).to_zarr(store, append_dim="time")
    assert xarray.open_zarr(store).equals(build_records([1, 2]))


def test_attribute_change_does_not_fence_a_dask_append(store: ZarrStore) -> None:
    def change_attribute(block: Any) -> Any:
        zarr.open_array(store, path="a").attrs["units"] = "K"
        return block

    build_records([1]).to_zarr(store)
    build_lazy_records([2], change_attribute).to_zarr(store, append_dim="time")
    assert xarray.open_zarr(store).equals(build_records([1, 2]))
    assert xarray.open_zarr(store)["a"].attrs == {"units": "K"}


def test_delayed_appends_store_their_shapes_at_once(store: ZarrStore) -> None:
    build_records([1]).to_zarr(store)
    tasks = [build_lazy_records([value], np.copy).to_zarr(store, append_dim="time", compute=False) for value in (2, 3)]
    assert xarray.open_zarr(store)["time"].values.tolist() == [1, 2, 3]
    for task in tasks:
        task.compute()
    assert xarray.open_zarr(store).equals(build_records([1, 2, 3]))


@pytest.mark.parametrize("version", ["3.1.2", "3.2.0"])
def test_unsupported_zarr_version_is_refused(version: str) -> None:
    source = f"import zarr; zarr.__version__ = {version!r}; import epochstore.zarr_store"
    result = subprocess.run([sys.executable, "-c", source], capture_output=True, text=True, check=False)
    assert f"ImportError: ZarrStore does not support zarr {version}" in result.stderr


@pytest.mark.parametrize("zarr_format", [2, 3])
def test_unfinished_deletion_keeps_restored_arrays(store: ZarrStore, zarr_format: Any) -> None:
    async def copy_missing_keys(prefix: str) -> None:
        for key, value in backup.items():
            if key.startswith(prefix) and not await store.exists(key):
                await store.set(key, value)

    backup: dict[str, Any] = {}
    paths = ["a", *(f"group/{index}" for index in range(4))]
    for path in paths:
        zarr.create_array(backup, name=path, data=np.ones(6), chunks=(1,), zarr_format=zarr_format)
    asyncio.run(copy_missing_keys(""))
    for path in ("a", "group"):
        with fail_after_deleting_commit(store):
            asyncio.run(store.delete_dir(path))
        asyncio.run(copy_missing_keys(path))
    for path in paths:
        assert zarr.open_array(store, path=path, mode="r+")[:].tolist() == [1] * 6


@pytest.mark.parametrize("layout", LAYOUTS)
def test_hierarchy_overwrites_an_array_at_an_implicit_group(store: ZarrStore, layout: dict[str, Any]) -> None:
    nodes = {"a/b": create_array(store, 2, layout).metadata}
    with pytest.raises(zarr.errors.ContainsArrayError):
        dict(zarr.create_hierarchy(store=store, nodes=nodes))
    assert read_after_growth(store) == [1, 1]
    assert dict(zarr.create_hierarchy(store=store, nodes=nodes, overwrite=True)).keys() == {"a", "a/b"}
    assert [*zarr.open_group(store, path="a")] == ["b"]


@pytest.mark.parametrize("zarr_format", [2, 3])
def test_reverted_append_shrinks_the_variable_that_it_created(store: ZarrStore, zarr_format: int) -> None:
    build_records([1]).drop_vars("a").isel(time=slice(0)).to_zarr(store, zarr_format=zarr_format)
    with pytest.raises(epochstore.UnavailableError):
        build_lazy_records([2], lambda _: raise_outage()).to_zarr(store, append_dim="time")
    build_lazy_records([2], np.copy).to_zarr(store, append_dim="time")
    assert xarray.open_zarr(store).equals(build_records([2]))


@pytest.mark.parametrize("is_lazy", [False, True])
def test_append_stores_the_variable_that_it_creates(store: ZarrStore, is_lazy: bool) -> None:
    records = build_records([1, 2])
    records.drop_vars("a").isel(time=slice(0)).to_zarr(store)
    (records.chunk(time=1) if is_lazy else records).to_zarr(store, append_dim="time")
    assert xarray.open_zarr(store).equals(records)


@pytest.mark.parametrize("zarr_format", [2, 3])
def test_failed_dask_append_stays_aligned_with_a_later_variable(store: ZarrStore, zarr_format: int) -> None:
    def add_variable_and_fail(block: Any) -> None:
        xarray.Dataset({"b": ("time", zarr.open_array(store, path="time")[:])}).to_zarr(store, mode="a")
        raise_outage()

    build_records([1]).to_zarr(store, zarr_format=zarr_format)
    with pytest.raises(epochstore.UnavailableError, match="injected"):
        build_lazy_records([2], add_variable_and_fail).to_zarr(store, append_dim="time")
    assert xarray.open_zarr(store).sizes == {"time": 1}


@pytest.mark.parametrize("zarr_format", [2, 3])
@pytest.mark.parametrize(("dimension", "length", "expected_length"), [("time", 1, 1), ("time", 2, 2), ("x", 1, 2)])
def test_computed_dask_append_stays_aligned_with_a_later_variable(
    store: ZarrStore, zarr_format: int, dimension: str, length: int, expected_length: int
) -> None:
    def add_variable(block: Any) -> Any:
        xarray.Dataset({"b": (dimension, np.ones(length))}).to_zarr(store, mode="a")
        return block

    build_records([1]).to_zarr(store, zarr_format=zarr_format)
    refusal = pytest.raises(epochstore.ConditionFailedError, match="has added")
    with refusal if expected_length == 1 else contextlib.nullcontext():
        build_lazy_records([2], add_variable).to_zarr(store, append_dim="time")
    assert xarray.open_zarr(store).drop_vars("b").equals(build_records([1, 2][:expected_length]))


@pytest.mark.parametrize("zarr_format", [2, 3])
@pytest.mark.parametrize("is_lazy", [False, True])
def test_variable_added_after_the_check_of_an_append_is_detected(
    store: ZarrStore, monkeypatch: pytest.MonkeyPatch, zarr_format: Any, is_lazy: bool
) -> None:
    def add_variable() -> None:
        options: Any = {"dimension_names": ["time"]} if zarr_format == 3 else {"attributes": {DIMENSION_KEY: ["time"]}}
        zarr.create_array(store, name="b", data=np.ones(1), zarr_format=zarr_format, **options)

    async def check_and_add_variable(*arguments: Any) -> None:
        await check_added_arrays(*arguments)
        # Unlike `to_thread`, this call does not inherit the append's context.
        await asyncio.get_running_loop().run_in_executor(None, add_variable)

    check_added_arrays = _zarr_xarray._check_added_arrays
    build_records([1]).to_zarr(store, zarr_format=zarr_format)
    monkeypatch.setattr(_zarr_xarray, "_check_added_arrays", check_and_add_variable)
    with pytest.raises(epochstore.ConditionFailedError, match="has added"):
        (build_lazy_records([2], np.copy) if is_lazy else build_records([2])).to_zarr(store, append_dim="time")
    assert xarray.open_zarr(store, consolidated=False).sizes == {"time": 1}


@pytest.mark.parametrize(
    ("zarr_format", "is_consolidated", "group"), [(2, True, "g"), (3, True, "g"), (3, False, None)]
)
@pytest.mark.parametrize("mode", ["memory", "lazy", "delayed"])
def test_failed_append_has_added_no_record(
    store: ZarrStore, zarr_format: int, is_consolidated: bool, group: str | None, mode: str
) -> None:
    options: dict[str, Any] = {"zarr_format": zarr_format, "group": group}
    records = (build_records([2]) if mode == "memory" else build_lazy_records([2], np.copy)).assign(grid=("x", [1]))
    build_records([1]).assign(grid=("x", [1])).to_zarr(store, **options)
    options |= {"append_dim": "time", "consolidated": is_consolidated, "compute": mode != "delayed"}
    for commit_index in itertools.count():
        expected_times = [1]
        with (
            intercept_call(ZarrStore, "_commit_blobs", commit_index, raise_outage),
            contextlib.suppress(epochstore.UnavailableError),
        ):
            records.to_zarr(store, **options)
            expected_times = [1, 2]
        for is_read_consolidated in (True, False):
            dataset = xarray.open_zarr(store, group=group, consolidated=is_read_consolidated)
            assert dataset["time"].values.tolist() == expected_times
        if expected_times != [1]:
            break


def test_append_to_another_group_repeats_only_the_commit(store: ZarrStore, monkeypatch: pytest.MonkeyPatch) -> None:
    def append_and_commit(store: ZarrStore, conditions: Any, updates: Any) -> int:
        if "first/a/zarr.json" in updates and next(commit_indexes) == 0:
            with concurrent.futures.ThreadPoolExecutor(1) as threads:
                threads.submit(build_records([3]).to_zarr, store, group="second", append_dim="time").result()
        return original(store, conditions, updates)

    for group in ("first", "second"):
        build_records([1]).to_zarr(store, group=group)
    original, commit_indexes = ZarrStore._commit_blobs, itertools.count()
    monkeypatch.setattr(ZarrStore, "_commit_blobs", append_and_commit)
    with mock.patch.object(
        _zarr_metadata, "_write_appended_regions", wraps=_zarr_metadata._write_appended_regions
    ) as write:
        build_records([2]).to_zarr(store, group="first", append_dim="time")
    assert write.call_count == 2
    assert xarray.open_zarr(store, group="first").equals(build_records([1, 2]))
    assert xarray.open_zarr(store, group="second").equals(build_records([1, 3]))


def test_assignments_do_not_starve_a_dataset_append(store: ZarrStore, monkeypatch: pytest.MonkeyPatch) -> None:
    def assign_and_add_update(transaction: Any, key: str, value: Any) -> None:
        if key == "b/c/1" and value is not None:
            assigned_values.append(len(assigned_values) + 10)
            assert len(assigned_values) < 10
            with concurrent.futures.ThreadPoolExecutor(1) as threads:
                threads.submit(array.__setitem__, 0, assigned_values[-1]).result()
        add_update(transaction, key, value)

    records = xarray.Dataset({"a": ("time", [1]), "b": ("time", [1])})
    records.to_zarr(store, encoding={"a": {"chunks": (2,)}})
    array, add_update = zarr.open_array(store, path="a"), _zarr_transactions.Transaction.add_update
    assigned_values: list[int] = []
    monkeypatch.setattr(_zarr_transactions, "_METADATA_BYTES_MAX", 1 << 20)
    monkeypatch.setattr(_zarr_transactions.Transaction, "add_update", assign_and_add_update)
    records.to_zarr(store, append_dim="time")
    assert read_after_growth(store) == [assigned_values[-1], 1]


@pytest.mark.parametrize("zarr_format", [2, 3])
def test_unfinished_deletion_hides_all_its_arrays(store: ZarrStore, zarr_format: Any) -> None:
    paths = [f"group/{index}" for index in range(4)]
    for path in [*paths, "group2/0"]:
        zarr.create_array(store, name=path, data=np.ones(2), zarr_format=zarr_format)
    with fail_after_deleting_commit(store):
        asyncio.run(store.delete_dir("group"))
    for path in paths:
        with pytest.raises(FileNotFoundError):
            zarr.open_array(store, path=path, mode="r")
    assert zarr.open_array(store, path="group2/0", mode="r")[:].all()
    assert not zarr.create_array(store, name=paths[-1], shape=2, dtype="f8", zarr_format=zarr_format)[:].any()


def test_unpickled_sharded_array_of_bytes_accepts_writes(store: ZarrStore) -> None:
    array = zarr.create_array(store, shape=2, dtype="u1", chunks=(1,), shards=(2,))
    pickle.loads(pickle.dumps(array))[:] = 3
    assert array[:].tolist() == [3, 3]


def test_refused_static_variable_fails_a_dask_append(store: ZarrStore, monkeypatch: pytest.MonkeyPatch) -> None:
    def commit_blobs(store: ZarrStore, conditions: Any, updates: Any) -> int:
        if "grid/c/0" in updates:
            raise epochstore.NoSpaceError("injected")
        return original(store, conditions, updates)

    original = ZarrStore._commit_blobs
    build_records([1]).assign(grid=("x", [1])).to_zarr(store)
    monkeypatch.setattr(ZarrStore, "_commit_blobs", commit_blobs)
    with pytest.raises(epochstore.NoSpaceError):
        build_lazy_records([2], np.copy).assign(grid=("x", [2])).to_zarr(store, append_dim="time")
    assert read_after_growth(store) == [1]
