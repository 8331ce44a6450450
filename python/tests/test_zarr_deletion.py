"""A Zarr deletion takes effect in one commit, and its space is freed later."""

from __future__ import annotations

import asyncio
import contextlib
from pathlib import Path
from typing import Any
from unittest import mock

import numpy as np
import pytest
import zarr
from zarr.core.buffer import cpu
from zarr.storage import FsspecStore

import epochstore
from epochstore import _zarr_shapes, _zarr_transactions, zarr_store
from epochstore.files import FileSystem
from epochstore.zarr_store import ZarrStore
from local_pool import LocalPool, wait_until
from zarr_support import fail_after_deleting_commit

VALUE = cpu.Buffer.from_bytes(b"1")


@pytest.fixture(autouse=True)
def split_commits(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(_zarr_transactions, "_METADATA_BYTES_MAX", 1000)
    monkeypatch.setattr(zarr_store, "_PAGE_KEY_COUNT", 3)


def open_url_store(run: epochstore.Run, path: str) -> Any:
    return FsspecStore.from_url(f"epochstore://{run.name}/{path}", {"pool": run.pool.path})


def create_array(store: ZarrStore, path: str, value: int = 1) -> Any:
    return zarr.create_array(store, name=path, data=np.full(8, value, "u1"), chunks=(1,), fill_value=0)


def list_keys(store: ZarrStore, method: str = "list_prefix") -> list[str]:
    async def collect_keys() -> list[str]:
        return sorted([key async for key in getattr(store, method)("")])

    return asyncio.run(collect_keys())


def interrupt_deletion(store: ZarrStore, path: str) -> None:
    with fail_after_deleting_commit(store):
        asyncio.run(store.delete_dir(path))


def store_legacy_marker(store: ZarrStore, path: str) -> None:
    """Repeat the first commit of a deletion of release 0.5.0."""
    marker_key = _zarr_transactions.format_deletion_marker_key(path)
    store._commit_blobs({}, {f"{path}/zarr.json".lstrip("/"): None, marker_key: memoryview(b"")})


def test_interrupted_deletion_hides_exactly_its_keys(store: ZarrStore) -> None:
    kept_keys, deleted_keys = ["g/ab", "g/z/0", "h"], [f"g/a/{index}" for index in range(8)]
    for key in kept_keys + deleted_keys:
        store.set_sync(key, VALUE)
    interrupt_deletion(store, "g/a")
    assert (list_keys(store), list_keys(store, "list_dir")) == (kept_keys, ["g", "h"])
    assert not any(store.get_sync(key) or asyncio.run(store.exists(key)) for key in deleted_keys)


@pytest.mark.parametrize("method", ["set", "set_if_not_exists"])
@pytest.mark.parametrize("is_written_first", [False, True])
def test_rollback_keeps_a_deletion_and_later_keys(
    run: epochstore.Run, store: ZarrStore, method: str, is_written_first: bool
) -> None:
    for index in range(3):
        create_array(store, f"g/{index}")
    interrupt_deletion(store, "g")
    if is_written_first:
        asyncio.run(getattr(store, method)("g/2/c/7", VALUE))
    run.create_snapshot("interrupted")
    run.roll_back("interrupted")
    if not is_written_first:
        assert list_keys(store) == ["zarr.json"]
        asyncio.run(getattr(store, method)("g/2/c/7", VALUE))
    zarr.create_group(store, path="g")
    assert list_keys(store) == ["g/2/c/7", "g/zarr.json", "zarr.json"]
    assert store.get_sync("g/2/c/7") == VALUE


def test_paused_deletion_spares_an_array_that_a_rollback_restored(run: epochstore.Run, store: ZarrStore) -> None:
    array = create_array(store, "a")
    run.create_snapshot("complete")
    interrupt_deletion(store, "a")
    run.roll_back("complete")
    store._free_deleted_keys("a")
    assert array[:].all()


@pytest.mark.parametrize(
    ("is_url", "trigger"), [(False, "open"), (False, "delete"), *((True, name) for name in ("open", "delete", "rm"))]
)
def test_space_of_an_interrupted_deletion_is_freed(
    local_pool: LocalPool, pool: epochstore.Pool, monkeypatch: pytest.MonkeyPatch, is_url: bool, trigger: str
) -> None:
    run = pool.container(f"zarr-space-{is_url}-{trigger}".lower(), create=True, history_window=0)
    store = open_url_store(run, "data.zarr") if is_url else ZarrStore(run)
    zarr.create_array(store, name="a", data=np.ones((4, 2, 1 << 16), "u1"), chunks=(1, 1, 1 << 16), compressors=None)
    interrupt_deletion(store, "a")
    wait_until(lambda: local_pool.get_live_bytes(run.name) >= 6 << 16)
    if trigger == "delete":
        asyncio.run(store.delete_dir("a"))
    else:
        for module in ("files", "_zarr_deletion"):
            monkeypatch.setattr(f"epochstore.{module}.ABANDONED_DELETION_SECONDS", 0)
        if trigger == "rm":
            FileSystem(run).rm("data.zarr", recursive=True)
        else:
            zarr.open_group(open_url_store(run, "other.zarr") if is_url else ZarrStore(run))
    wait_until(lambda: local_pool.get_live_bytes(run.name) < 1 << 16)


@pytest.mark.parametrize(("marked_path", "repeated_path"), [("g", "g"), ("g", ""), ("", "")])
def test_legacy_deletion_refuses_writes_until_it_is_repeated(
    store: ZarrStore, monkeypatch: pytest.MonkeyPatch, marked_path: str, repeated_path: str
) -> None:
    monkeypatch.setattr("epochstore._zarr_deletion.ABANDONED_DELETION_SECONDS", 0)
    array = create_array(store, "g/a")
    store_legacy_marker(store, marked_path)
    for write in (lambda: create_array(store, "g/b"), lambda: array.__setitem__(0, 2), lambda: array.resize(9)):
        with pytest.raises(epochstore.InvalidArgumentError, match="repeat the deletion"):
            write()
    assert zarr.open_array(store.with_read_only(False), path="g/a", mode="r+")[:].tolist() == [1] * 8
    zarr.open_group(store, path=repeated_path, mode="w")
    assert not zarr.create_array(store, name="g/a", shape=8, dtype="u1", chunks=(1,), fill_value=0)[:].any()


def test_legacy_deletion_refuses_a_key_and_directory_copies(run: epochstore.Run, tmp_path: Path) -> None:
    tree = FileSystem(run)
    for store in (ZarrStore(run), open_url_store(run, "data.zarr")):
        create_array(store, "a")
        store_legacy_marker(store, "")
    tree.mkdir("source")
    for write in (
        lambda: ZarrStore(run).set_sync("a/c/0", VALUE),
        lambda: create_array(open_url_store(run, "data.zarr/inner"), "a"),
        lambda: tree.copy("data.zarr/a", "copy", recursive=True),
        lambda: tree.copy("source", "data.zarr/a", recursive=True),
        lambda: tree.put(str(tmp_path), "data.zarr/a", recursive=True),
    ):
        with pytest.raises(epochstore.InvalidArgumentError, match="repeat the deletion"):
            write()


def test_root_directory_is_emptied_in_one_commit(run: epochstore.Run) -> None:
    store = open_url_store(run, "")
    create_array(store, "a")
    store.set_sync("file", VALUE)
    store_legacy_marker(store, "")
    interrupt_deletion(store, "")
    assert FileSystem(run).ls("") == []
    assert create_array(store, "a", 2)[:].tolist() == [2] * 8


def test_root_directory_beyond_one_commit_is_refused(run: epochstore.Run) -> None:
    store = open_url_store(run, "")
    store._commit_blobs({}, dict.fromkeys(map(str, range(4097)), memoryview(b"")))
    with pytest.raises(epochstore.InvalidArgumentError, match="entry_count=4097"):
        asyncio.run(store.clear())
    assert len(list_keys(store)) == 4097
    store.delete_sync("0")
    asyncio.run(store.clear())
    assert list_keys(store) == []


@pytest.mark.parametrize(
    "layout", [{"chunks": (2, 1)}, {"chunks": (1, 1), "shards": (2, 1)}, {"chunks": (2, 1), "zarr_format": 2}]
)
@pytest.mark.parametrize("is_append", [False, True])
def test_copy_of_an_interrupted_resize_omits_outer_elements(
    run: epochstore.Run, monkeypatch: pytest.MonkeyPatch, layout: dict[str, Any], is_append: bool
) -> None:
    def commit_once(*arguments: Any) -> int:
        if not remaining_commits:
            raise epochstore.UnavailableError("injected")
        return remaining_commits.pop()(*arguments)

    monkeypatch.setattr(_zarr_shapes, "_APPEND_TIMEOUT_SECONDS", 0)
    values, remaining_commits = np.ones((1 if is_append else 6, 2), "u1"), [ZarrStore._commit_blobs]
    array = zarr.create_array(open_url_store(run, "data.zarr"), data=values, fill_value=0, **layout)
    with (
        pytest.MonkeyPatch.context() as patch,
        pytest.raises(epochstore.UnavailableError) if is_append else contextlib.nullcontext(),
    ):
        patch.setattr(ZarrStore, "_commit_blobs", commit_once)
        array.append(np.ones((5, 2))) if is_append else array.resize((1, 2))
    FileSystem(run).copy("data.zarr", "copy.zarr", recursive=True)
    for path in ("copy.zarr", "data.zarr"):
        array = zarr.open_array(open_url_store(run, path))
        array.resize((6, 2))
        assert array[:].tolist() == [[1, 1]] + [[0, 0]] * 5
        assert not FileSystem(run).exists(f"{path}/unfinished-zarr-resize")


def shrink_without_clearing(run: epochstore.Run) -> zarr.Array:
    array = create_array(open_url_store(run, "data.zarr"), "a")
    with mock.patch("epochstore._zarr_metadata.clear_outer_elements"):
        array.resize(2)
    return array


def test_download_after_an_interrupted_shrink_is_refused(run: epochstore.Run, tmp_path: Path) -> None:
    shrink_without_clearing(run)
    with pytest.raises(epochstore.InvalidArgumentError, match="unfinished append or resize"):
        FileSystem(run).get("data.zarr/a", str(tmp_path / "a"), recursive=True)


@pytest.mark.parametrize("has_flag", [True, False])
def test_document_is_not_replaced_after_an_interrupted_shrink(run: epochstore.Run, has_flag: bool) -> None:
    """Releases up to 0.5.0 stored no flag."""
    shrink_without_clearing(run)
    file_system, path = FileSystem(run), "data.zarr/a/zarr.json"
    if not has_flag:
        file_system.rm_file("data.zarr/a/unfinished-zarr-resize")
    document = file_system.cat_file(path)
    for write_document in (lambda: file_system.pipe_file(path, b"{}"), lambda: file_system.open(path, "r+b")):
        with pytest.raises(epochstore.InvalidArgumentError, match="unfinished append or resize"):
            write_document()
    assert file_system.cat_file(path) == document


def test_growth_of_copied_keys_omits_outer_elements(run: epochstore.Run) -> None:
    source, target = shrink_without_clearing(run).store, zarr.storage.MemoryStore()

    async def copy_keys() -> None:
        async for key in source.list():
            await target.set(key, await source.get(key, cpu.buffer_prototype))

    asyncio.run(copy_keys())
    array = zarr.open_array(target, path="a")
    array.resize(8)
    assert array[:].tolist() == [1, 1] + [0] * 6


def test_local_growth_after_a_finished_shrink_omits_outer_elements(run: epochstore.Run, tmp_path: Path) -> None:
    shrink_without_clearing(run).resize(2)
    FileSystem(run).get("data.zarr/a", str(tmp_path / "a"), recursive=True)
    array = zarr.open_array(tmp_path / "a")
    array.resize(8)
    assert array[:].tolist() == [1, 1] + [0] * 6
