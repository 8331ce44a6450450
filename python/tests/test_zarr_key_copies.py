"""No copy of the keys of an array with an unfinished append or shrink has elements outside the shape."""

from __future__ import annotations

import asyncio
from collections.abc import AsyncIterator, Callable
from pathlib import Path
from typing import Any
from unittest import mock

import numpy as np
import pytest
import xarray
import zarr
from zarr.abc.store import SuffixByteRequest
from zarr.core.buffer import cpu
from zarr.core.sync import sync
from zarr.storage import FsspecStore, MemoryStore, StorePath, WrapperStore

import epochstore
from epochstore import _zarr_shapes, _zarr_transactions, zarr_store
from epochstore._zarr_appends import DistributedAppend
from epochstore._zarr_calls import set_context
from epochstore._zarr_metadata import Resize, append_generation
from epochstore.files import FileSystem
from epochstore.zarr_store import ZarrStore

# In a listing, the outer chunks 10 and 11 of the first axis precede the inner chunk 2.
INNER_SHAPE, OUTER_SHAPE = (5, 3), (24, 6)
VALUES = np.arange(1, 145, dtype="i4").reshape(OUTER_SHAPE)
INNER_REGION = np.s_[:5, :3]
EXPECTED_VALUES = np.pad(VALUES[INNER_REGION], [(0, 19), (0, 3)], constant_values=-1)
LAYOUTS: dict[str, dict[str, Any]] = {
    "chunks": {"chunks": (2, 2)},
    "shards": {"chunks": (1, 2), "shards": (2, 2)},
    "flat-keys": {"chunks": (2, 2), "chunk_key_encoding": {"name": "default", "separator": "."}},
    "format-2": {"chunks": (2, 2), "zarr_format": 2, "order": "F"},
    "format-2-nested": {"chunks": (2, 2), "zarr_format": 2, "chunk_key_encoding": {"name": "v2", "separator": "/"}},
}


@pytest.fixture(params=["container", "url"])
def source(request: pytest.FixtureRequest, run: epochstore.Run, monkeypatch: pytest.MonkeyPatch) -> Any:
    monkeypatch.setattr(zarr_store, "_PAGE_KEY_COUNT", 7)
    return ZarrStore(run) if request.param == "container" else open_url_store(run, "data.zarr")


def open_url_store(run: epochstore.Run, path: str, **options: Any) -> Any:
    return FsspecStore.from_url(f"epochstore://{run.name}/{path}", {"pool": run.pool.path, **options})


def create_array(store: Any, values: Any, layout: str) -> Any:
    names = {} if "zarr_format" in LAYOUTS[layout] else {"dimension_names": ("y", "x")}
    return zarr.create_array(store, name="g/a", data=values, fill_value=-1, **LAYOUTS[layout], **names)


def interrupt_shrink(store: Any, layout: str = "chunks") -> Any:
    array = create_array(store, VALUES, layout)
    with mock.patch("epochstore._zarr_metadata.clear_outer_elements"):
        array.resize(INNER_SHAPE)
    return array


def start_append(store: Any, layout: str = "chunks") -> tuple[Any, DistributedAppend]:
    """Store all values of an append, but not its shape."""
    array = create_array(store, VALUES[INNER_REGION], layout)
    append = DistributedAppend([Resize(array._async_array, OUTER_SHAPE, deletes_chunks=True)])
    sync(append.store_markers())
    append.stop_renewal()
    with set_context(append_generation, append.generations[array.path]):
        zarr.Array(_zarr_shapes.copy_with_shape(array._async_array, OUTER_SHAPE))[:] = VALUES
    return array, append


async def iter_directory(store: Any, directory: str = "") -> AsyncIterator[str]:
    """Take each name without entries for a key."""
    names = [name async for name in store.list_dir(directory)]
    if not names:
        yield directory
    for name in names:
        async for key in iter_directory(store, f"{directory}/{name}".lstrip("/")):
            yield key


async def iter_computed_keys(array: Any) -> AsyncIterator[str]:
    for name in ("zarr.json", ".zarray", *map(array.metadata.encode_chunk_key, np.ndindex(12, 3))):
        if await array.store.exists(f"g/a/{name}"):
            yield f"g/a/{name}"


def check_growth(values: dict[str, Any]) -> None:
    array = zarr.open_array(MemoryStore(values), path="g/a")
    assert array.shape == INNER_SHAPE
    array.resize(OUTER_SHAPE)
    np.testing.assert_array_equal(array[:], EXPECTED_VALUES)


def copy_keys(keys: AsyncIterator[str], read_key: Callable[[str], Any]) -> dict[str, Any]:
    async def collect_values() -> dict[str, Any]:
        return {key: await read_key(key) async for key in keys}

    values = asyncio.run(collect_values())
    assert None not in values.values()
    return values


@pytest.mark.parametrize("layout", LAYOUTS)
@pytest.mark.parametrize("is_append", [False, True])
def test_every_copy_of_keys_omits_outer_elements(source: Any, layout: str, is_append: bool) -> None:
    async def read_ranges(key: str) -> Any:
        byte_count = await source.getsize(key)
        (value,) = await source.get_partial_values(cpu.buffer_prototype, [(key, SuffixByteRequest(byte_count))])
        return value

    async def read_synchronously(key: str) -> Any:
        return source.get_sync(key)

    array = start_append(source, layout)[0] if is_append else interrupt_shrink(source, layout)
    check_growth(copy_keys(source.list(), lambda key: source.get(key, cpu.buffer_prototype)))
    check_growth(copy_keys(source.list_prefix("g/a/"), read_ranges))
    check_growth(copy_keys(iter_directory(source), read_synchronously))
    check_growth(copy_keys(iter_computed_keys(array), lambda key: StorePath(source, key).get()))
    assert source.get_sync(f"g/a/{array.metadata.encode_chunk_key((3, 0))}") is None
    np.testing.assert_array_equal(zarr.open_array(source, path="g/a")[:], VALUES[INNER_REGION])


def test_listing_has_a_directory_whose_first_key_is_outside_the_shape(source: Any) -> None:
    interrupt_shrink(source)
    for key in ("0/0", "0/1", "1/0", "1/1"):
        source.delete_sync(f"g/a/c/{key}")
    keys = copy_keys(iter_directory(source, "g/a"), source.exists)
    assert keys == dict.fromkeys(["g/a/c/2/0", "g/a/c/2/1", "g/a/zarr.json"], True)


@pytest.mark.parametrize("layout", ["chunks", "shards"])
def test_copies_of_zarr_and_xarray_omit_outer_elements(source: Any, layout: str) -> None:
    array, targets = interrupt_shrink(source, layout), [{}, {}]
    zarr.from_array(MemoryStore(targets[0]), name="g/a", data=array, fill_value=-1)
    xarray.open_zarr(source, group="g", consolidated=False).to_zarr(
        MemoryStore(targets[1]), group="g", consolidated=False, encoding={"a": {"fill_value": -1}}
    )
    for values in targets:
        check_growth(values)


@pytest.mark.parametrize("state", ["snapshot", "without-flag", "without-marker"])
def test_copy_of_keys_needs_only_the_marker_or_the_flag(run: epochstore.Run, state: str) -> None:
    store = interrupt_shrink(open_url_store(run, "data.zarr")).store
    if state == "snapshot":
        run.create_snapshot("unfinished")
        zarr.open_array(store, path="g/a").resize(OUTER_SHAPE)
        store = open_url_store(run, "data.zarr", snapshot="unfinished")
    elif state == "without-flag":
        FileSystem(run).rm_file("data.zarr/g/a/unfinished-zarr-resize")
    else:
        FileSystem(run).copy("data.zarr", "copy.zarr", recursive=True)
        store = open_url_store(run, "copy.zarr")
    check_growth(copy_keys(store.list(), lambda key: store.get(key, cpu.buffer_prototype)))


@pytest.mark.parametrize("has_flag", [True, False])
@pytest.mark.parametrize("layout", ["shards", "format-2"])
def test_mapper_refuses_chunks_with_outer_elements(run: epochstore.Run, layout: str, has_flag: bool) -> None:
    array = interrupt_shrink(open_url_store(run, "data.zarr"), layout)
    mapper = FileSystem(run).get_mapper("data.zarr")
    if not has_flag:
        del mapper["g/a/unfinished-zarr-resize"]
    inner_key, *outer_keys = (f"g/a/{array.metadata.encode_chunk_key((index, 0))}" for index in (1, 2, 3))
    assert mapper[inner_key] == array.store.get_sync(inner_key).to_bytes()
    for key in outer_keys:
        with pytest.raises(epochstore.InvalidArgumentError, match="unfinished append or resize"):
            mapper[key]
        assert [*mapper.getitems([inner_key, key], on_error="omit")] == [inner_key]
    np.testing.assert_array_equal(zarr.open_group(mapper)["g/a"][:], VALUES[INNER_REGION])
    array.resize(array.shape)
    check_growth({key: cpu.Buffer.from_bytes(value) for key, value in mapper.items()})


@pytest.mark.parametrize("layout", ["chunks", "shards"])
def test_access_to_a_boundary_chunk_keeps_the_values_of_a_live_append(source: Any, layout: str) -> None:
    array, append = start_append(source, layout)
    assert array[4, 2] == VALUES[4, 2]
    array[4, 2] = 0
    path = array.store_path / "c/2/1"
    with pytest.raises(epochstore.ConditionFailedError):
        sync(path.set(sync(path.get())))
    sync(append.commit_shapes(mock.AsyncMock()))
    expected_values = np.where(VALUES[4, 2] == VALUES, 0, VALUES)
    np.testing.assert_array_equal(zarr.open_array(source, path="g/a")[:], expected_values)


def test_wrapper_receives_no_outer_elements_from_a_read_of_the_array(source: Any) -> None:
    class MirroringStore(WrapperStore[Any]):
        async def get(self, key: str, *arguments: Any, **options: Any) -> Any:
            if (value := await super().get(key, *arguments, **options)) is not None:
                values[key] = value
            return value

    values: dict[str, Any] = {}
    interrupt_shrink(source)
    zarr.open_array(MirroringStore(source), path="g/a")[:]
    check_growth(values)


def test_read_repeats_if_the_array_grows_before_its_document_is_read(source: Any) -> None:
    def read_blob(store: Any, key: str, *arguments: Any) -> Any:
        if key == "g/a/zarr.json" and pending_shapes and _zarr_transactions.find_transaction(store) is None:
            array.resize(pending_shapes.pop())
        return original(store, key, *arguments)

    array, pending_shapes, original = interrupt_shrink(source), [OUTER_SHAPE], type(source)._read_blob
    with mock.patch.object(type(source), "_read_blob", read_blob):
        assert source.get_sync("g/a/c/3/0") is None
    assert not pending_shapes


@pytest.mark.parametrize("layout", ["chunks", "format-2"])
@pytest.mark.parametrize("is_append", [False, True])
def test_deletion_of_the_listed_keys_cannot_leave_hidden_chunks(source: Any, layout: str, is_append: bool) -> None:
    def delete_listed_keys() -> None:
        for key in copy_keys(source.list_prefix("g/a/"), source.exists):
            source.delete_sync(key)

    array = start_append(source, layout)[0] if is_append else interrupt_shrink(source, layout)
    with pytest.raises(epochstore.InvalidArgumentError, match="unfinished append or resize"):
        delete_listed_keys()
    array.resize(array.shape)
    delete_listed_keys()
    array = zarr.create_array(source, name="g/a", shape=OUTER_SHAPE, dtype="i4", **LAYOUTS[layout])
    assert not array[:].any()


def test_copy_of_keys_cannot_replace_the_document_that_hides_chunks(source: Any) -> None:
    values: dict[str, Any] = {}
    create_array(MemoryStore(values), np.full_like(VALUES, -1), "chunks")
    interrupt_shrink(source)
    sync(source.set_if_not_exists("g/a/zarr.json", values["g/a/zarr.json"]))
    with pytest.raises(epochstore.InvalidArgumentError, match="unfinished append or resize"):
        sync(source.set("g/a/zarr.json", values["g/a/zarr.json"]))
    assert zarr.open_array(source, path="g/a").shape == INNER_SHAPE


def test_copy_of_a_document_and_a_boundary_chunk_is_refused(run: epochstore.Run, tmp_path: Path) -> None:
    interrupt_shrink(open_url_store(run, "data.zarr"))
    for copy_files in (FileSystem(run).get, FileSystem(run).copy):
        with pytest.raises(epochstore.InvalidArgumentError, match="unfinished append or resize"):
            copy_files(["data.zarr/g/a/zarr.json", "data.zarr/g/a/c/2/1"], [str(tmp_path / name) for name in "ab"])


@pytest.mark.parametrize("layout", LAYOUTS)
def test_copy_during_an_append_is_refused(run: epochstore.Run, layout: str) -> None:
    def append_and_copy(source: str, target: str, **options: Any) -> None:
        if array.shape == INNER_SHAPE:
            array.append(np.ones_like(VALUES[INNER_REGION]))
        copy_file(source, target, **options)

    array, file_system = create_array(open_url_store(run, "data.zarr"), VALUES[INNER_REGION], layout), FileSystem(run)
    copy_file = file_system.cp_file
    with mock.patch.object(file_system, "cp_file", append_and_copy), pytest.raises(OSError, match="during the copy"):
        file_system.copy("data.zarr", "copy.zarr", recursive=True)


def test_download_during_a_reverted_append_has_no_outer_elements(run: epochstore.Run, tmp_path: Path) -> None:
    def download_during_append(source: str, target: str, **options: Any) -> None:
        if not source.endswith("c/2/1"):
            return download_file(source, target, **options)
        append = DistributedAppend([Resize(array._async_array, OUTER_SHAPE, deletes_chunks=True)])
        sync(append.store_markers())
        append.stop_renewal()
        with set_context(append_generation, append.generations[array.path]):
            zarr.Array(_zarr_shapes.copy_with_shape(array._async_array, OUTER_SHAPE))[5, 3] = VALUES[5, 3]
        download_file(source, target, **options)
        sync(append.abort_writes())

    array, file_system = create_array(open_url_store(run, "data.zarr"), VALUES[INNER_REGION], "chunks"), FileSystem(run)
    download_file = file_system.get_file
    # The second append begins with the generation that the first has left.
    for _ in range(2):
        with (
            mock.patch.object(file_system, "get_file", download_during_append),
            pytest.raises(OSError, match="during the copy"),
        ):
            file_system.get("data.zarr/g/a", str(tmp_path / "refused"), recursive=True)
    file_system.get("data.zarr/g/a", str(tmp_path / "a"), recursive=True)
    copy = zarr.open_array(tmp_path / "a")
    copy.resize(OUTER_SHAPE)
    assert copy[5, 3] == EXPECTED_VALUES[5, 3]


def test_download_succeeds_beside_the_first_assignment(run: epochstore.Run, tmp_path: Path) -> None:
    def assign_and_download(source: str, target: str, **options: Any) -> None:
        array[4, 2] = VALUES[4, 2]
        download_file(source, target, **options)

    create_array(open_url_store(run, "data.zarr"), VALUES[INNER_REGION], "chunks")
    # A file copy has no generation key.
    file_system = FileSystem(run)
    file_system.copy("data.zarr", "copy.zarr", recursive=True)
    array, download_file = zarr.open_array(open_url_store(run, "copy.zarr"), path="g/a"), file_system.get_file
    with mock.patch.object(file_system, "get_file", assign_and_download):
        file_system.get("copy.zarr/g/a", str(tmp_path / "a"), recursive=True)
    np.testing.assert_array_equal(zarr.open_array(tmp_path / "a")[:], VALUES[INNER_REGION])


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="journal/bugs/zarr/zarr-local-growth.md")
@pytest.mark.parametrize("source", ["local", "shrink", "append"])
def test_separately_copied_boundary_chunk_has_no_outer_elements(
    run: epochstore.Run, tmp_path: Path, source: str
) -> None:
    """A reader of the array opens the same two files, and must not fail beside a live append."""
    if source == "local":
        create_array(tmp_path, VALUES, "chunks").resize(INNER_SHAPE)
    else:
        (interrupt_shrink if source == "shrink" else start_append)(open_url_store(run, "data.zarr"))
        for name in ("g/a/zarr.json", "g/a/c/2/1"):
            FileSystem(run).get(f"data.zarr/{name}", str(tmp_path / name))
    array = zarr.open_array(tmp_path, path="g/a")
    array.resize(OUTER_SHAPE)
    assert array[5, 3] == EXPECTED_VALUES[5, 3]


@pytest.mark.parametrize("layout", LAYOUTS)
@pytest.mark.parametrize("is_append", [False, True])
def test_file_copy_without_the_flag_has_no_outer_chunks(
    run: epochstore.Run, tmp_path: Path, layout: str, is_append: bool
) -> None:
    store, file_system = open_url_store(run, "data.zarr"), FileSystem(run)
    array = start_append(store, layout)[0] if is_append else interrupt_shrink(store, layout)
    read_functions: list[Callable[[str], Any]] = [
        file_system.cat_file,
        lambda path: file_system.cat([path]),
        lambda path: file_system.open(path).close(),
        lambda path: file_system.get(path, str(tmp_path / "chunk")),
        lambda path: file_system.cp(path, "chunk"),
    ]
    file_system.copy("data.zarr", "copy.zarr", recursive=True)
    assert file_system.du("copy.zarr") == file_system.du("data.zarr")
    for directory in ("data.zarr", "copy.zarr"):
        indices = [(0, 0), (2, 1), (3, 0), (0, 2), (11, 2)]
        paths = [f"{directory}/g/a/{array.metadata.encode_chunk_key(index)}" for index in indices]
        for read_file in read_functions:
            for path in paths[:2]:
                read_file(path)
            for path in paths[2:]:
                with pytest.raises(epochstore.InvalidArgumentError, match="unfinished append or resize"):
                    read_file(path)
    file_system.rm("copy.zarr", recursive=True)
    assert not file_system.exists("copy.zarr")
