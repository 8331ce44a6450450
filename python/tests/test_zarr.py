"""The Zarr store: zarr's own conformance tests, and what they do not cover."""

from __future__ import annotations

import concurrent.futures
import contextlib
import threading
from typing import Any

import numpy as np
import pytest
import zarr
from zarr.abc.store import OffsetByteRequest, RangeByteRequest, SuffixByteRequest
from zarr.core.buffer import Buffer, cpu
from zarr.storage import WrapperStore
from zarr.testing.store import StoreTests

import epochstore
from epochstore import _zarr_updates, zarr_store
from epochstore.zarr_store import ZarrStore

OBJECT_ID = 2**127 - 2
PART_BYTES = 256 << 10


class TestZarrStore(StoreTests[ZarrStore, cpu.Buffer]):
    """`set` and `get` bypass the store, so they also pin the stored layout of a value below 128 bytes."""

    store_cls = ZarrStore
    buffer_cls = cpu.Buffer

    async def set(self, store: ZarrStore, key: str, value: Buffer) -> None:
        stored = store.container.open_object(OBJECT_ID)
        stored.put(key, "header", bytes([1, len(value)]))
        stored.put(key, bytes(8), value.to_bytes())

    async def get(self, store: ZarrStore, key: str) -> Buffer:
        stored = store.container.open_object(OBJECT_ID)
        part = stored.get(key, bytes(8)).value
        data = b"" if part is None else part.value
        assert stored.get(key, "header").value.value == bytes([1, len(data)])
        return cpu.Buffer.from_bytes(data)

    @pytest.fixture
    def store_kwargs(self, run: epochstore.Run) -> dict[str, Any]:
        return {"container": run}

    def test_store_repr(self, store: ZarrStore) -> None:
        assert store.container.name in repr(store)

    def test_store_supports_writes(self, store: ZarrStore) -> None:
        assert store.supports_writes

    def test_store_supports_listing(self, store: ZarrStore) -> None:
        assert store.supports_listing


@pytest.mark.parametrize("length", [PART_BYTES, 70 * PART_BYTES + 5])
def test_range_reads_of_large_values(run: epochstore.Run, length: int) -> None:
    store, data = ZarrStore(run), np.random.default_rng(5).bytes(length)
    store.set_sync("key", cpu.Buffer.from_bytes(data))
    assert store.get_sync("key").to_bytes() == data
    bounds = [0, 1, PART_BYTES - 1, PART_BYTES, PART_BYTES + 1, length - 1, length, length + 1, 2**62]
    for bound in bounds:
        assert store.get_sync("key", byte_range=OffsetByteRequest(bound)).to_bytes() == data[bound:]
        assert store.get_sync("key", byte_range=SuffixByteRequest(bound)).to_bytes() == data[max(0, length - bound) :]
        for count in (0, 2, PART_BYTES + 2):
            actual = store.get_sync("key", byte_range=RangeByteRequest(bound, bound + count))
            assert actual.to_bytes() == data[bound : bound + count]
    store.set_sync("key", cpu.Buffer.from_bytes(b"short"))
    assert run.open_object(OBJECT_ID).list_keys("key").value == [bytes(8), b"header"]


def test_concurrent_replacement_is_atomic(store: ZarrStore) -> None:
    values = [bytes([index]) * (index * PART_BYTES + 7) for index in range(4)]
    store.set_sync("key", cpu.Buffer.from_bytes(values[0]))
    with concurrent.futures.ThreadPoolExecutor(4) as threads:
        operations = [
            (threads.submit(store.set_sync, "key", cpu.Buffer.from_bytes(value)), threads.submit(store.get_sync, "key"))
            for value in values * 10
        ]
    for write, read in operations:
        write.result()
        assert read.result().to_bytes() in values


async def test_listing_across_pages(run: epochstore.Run, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(zarr_store, "_PAGE_KEY_COUNT", 2)
    store = ZarrStore(run)
    keys = sorted(["g/a", "g/a.b", *(f"g/a/c/{index}" for index in range(7)), "g/a/é", "g/a0", "g/b/c", "h"])
    for key in keys:
        await store.set(key, cpu.Buffer.from_bytes(b""))
    assert [key async for key in store.list()] == keys
    assert [name async for name in store.list_dir("g")] == ["a", "a.b", "a0", "b"]
    await store.delete_dir("g")
    assert [key async for key in store.list()] == ["h"]


def test_sharded_array_at_a_snapshot(run: epochstore.Run) -> None:
    expected = np.random.default_rng(6).random((512, 512))
    array = zarr.create_array(ZarrStore(run), name="v", data=expected, chunks=(32, 32), shards=(256, 512))
    run.create_snapshot("first")
    array[:300] = 0
    old_store = ZarrStore(run, snapshot="first")
    np.testing.assert_array_equal(zarr.open_array(old_store, path="v", mode="r")[250:260, 7], expected[250:260, 7])
    assert not array[:300].any()
    with pytest.raises(ValueError, match="snapshot"):
        old_store.with_read_only(False)


def test_deleted_container_is_not_a_missing_key(pool: epochstore.Pool) -> None:
    array = zarr.create_array(ZarrStore(pool.container("deleted", create=True)), data=np.ones(4), fill_value=0)
    pool.delete_container("deleted")
    # Servers learn of the deletion asynchronously, and serve the data until then.
    with pytest.raises(epochstore.Error, match="no longer accessible") as raised:
        while True:
            assert array[:].all()
    assert not isinstance(raised.value, KeyError)


@pytest.mark.parametrize("value", [0, 1], ids=["deletes_chunk", "sets_chunk"])
@pytest.mark.parametrize(
    ("layout", "success_count_min"),
    [({"chunks": (1,)}, 8), ({"chunks": (8,)}, 1), ({"chunks": (1,), "shards": (8,)}, 1), ({"zarr_format": 2}, 1)],
)
def test_concurrent_partial_writes_are_stored_or_refused(
    store: ZarrStore, layout: dict[str, Any], success_count_min: int, value: int, monkeypatch: pytest.MonkeyPatch
) -> None:
    # The threads then conflict as processes do.
    monkeypatch.setattr(_zarr_updates, "_QUEUE_TIMEOUT_SECONDS", 0)
    array = zarr.create_array(WrapperStore(store), shape=(8,), dtype="i4", fill_value=0, **layout)
    array[0] = 1 - value
    values, barrier = [value, *range(1, 8)], threading.Barrier(8)

    def write_element(index: int) -> bool:
        barrier.wait()
        try:
            array[index] = values[index]
        except epochstore.ConditionFailedError:
            return False
        return True

    previous = array[:]
    with concurrent.futures.ThreadPoolExecutor(8) as threads:
        is_acknowledged = list(threads.map(write_element, range(8)))
    assert sum(is_acknowledged) >= success_count_min
    np.testing.assert_array_equal(array[:], np.where(is_acknowledged, values, previous))


@pytest.mark.parametrize("layout", [{"chunks": (8,)}, {"chunks": (1,), "shards": (8,)}])
def test_partial_writes_of_one_process_all_succeed(
    store: ZarrStore, layout: dict[str, Any], monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(_zarr_updates, "_QUEUE_TIMEOUT_SECONDS", 3600)
    array = zarr.create_array(store, shape=(8,), dtype="i4", **layout)
    with concurrent.futures.ThreadPoolExecutor(8) as threads:
        list(threads.map(array.set_basic_selection, range(8), range(1, 9)))
    assert array[:].tolist() == [*range(1, 9)]


def test_earlier_read_does_not_make_a_write_conditional(store: ZarrStore) -> None:
    first = zarr.create_array(store, data=np.arange(4))
    second = zarr.open_array(store)
    for key in (slice(None), 1):
        assert first[0] in (0, 5)
        second[2] = 9
        first[key] = 5
    assert second[:].tolist() == [5, 5, 9, 5]


@pytest.mark.parametrize("zarr_format", [2, 3])
def test_stale_handle_keeps_other_updates(store: ZarrStore, zarr_format: int) -> None:
    first = zarr.create_array(store, data=np.ones(3, "i4"), chunks=(4,), attributes={"old": 0}, zarr_format=zarr_format)
    stale = [zarr.open_array(store) for _ in range(6)]
    first.append([2, 2])
    first.attrs["first"] = 1
    stale[0][:] = 5
    stale[1].attrs["second"] = 2
    del stale[2].attrs["old"]
    assert stale[3].append([3]) == (6,)
    with pytest.raises(epochstore.ConditionFailedError, match=r"shape=\(6,\)"):
        stale[4].resize(0)
    stored = zarr.open_array(store)
    assert (stored[:].tolist(), dict(stored.attrs)) == ([5, 5, 5, 2, 2, 3], {"first": 1, "second": 2})
    first.attrs.put({"only": 3})
    assert dict(zarr.open_array(store).attrs) == {"only": 3}
    zarr.create_array(store, shape=(3,), dtype="f8", overwrite=True, zarr_format=zarr_format)
    with pytest.raises(epochstore.ConditionFailedError, match="float64"):
        stale[5].attrs["late"] = 4


@pytest.mark.parametrize("is_handle_shared", [False, True])
@pytest.mark.parametrize("layout", [{}, {"shards": (8,)}, {"zarr_format": 2}])
def test_concurrent_appends_and_attributes_are_all_stored(
    store: ZarrStore, layout: dict[str, Any], is_handle_shared: bool, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(_zarr_updates, "_QUEUE_TIMEOUT_SECONDS", 0)
    shared = zarr.create_array(store, shape=(0,), chunks=(4,), dtype="i4", **layout)

    def append_value(value: int) -> int:
        array = shared if is_handle_shared else zarr.open_array(WrapperStore(store))
        array.attrs[str(value)] = value
        return array.append([value] * 3)[0]

    with concurrent.futures.ThreadPoolExecutor(8) as threads:
        ends = list(threads.map(append_value, range(1, 17)))
    stored = zarr.open_array(store)
    assert (stored.shape, sorted(stored.attrs.values())) == ((48,), [*range(1, 17)])
    assert [stored[end - 3 : end].tolist() for end in ends] == [[value] * 3 for value in range(1, 17)]


@pytest.mark.filterwarnings("ignore:Consolidated metadata")
@pytest.mark.parametrize("zarr_format", [2, 3])
def test_stale_group_keeps_consolidated_append(store: ZarrStore, zarr_format: int) -> None:
    array, _ = [zarr.create_array(store, name=name, data=np.ones(2), zarr_format=zarr_format) for name in "ab"]
    stale = [zarr.consolidate_metadata(store) for _ in range(2)]
    array.append([2.0])
    zarr.consolidate_metadata(store)
    stale[0].attrs["title"] = "storm"
    del stale[1]["b"]
    stored = zarr.open_consolidated(store)
    assert (list(stored), stored["a"][:].tolist(), dict(stored.attrs)) == (["a"], [1, 1, 2], {"title": "storm"})


@pytest.mark.parametrize("zarr_format", [2, 3])
def test_concurrent_creation_keeps_attributes(store: ZarrStore, zarr_format: int) -> None:
    def set_attribute(index: int) -> None:
        with contextlib.suppress(zarr.errors.ContainsGroupError):
            zarr.open_group(store, mode="a", zarr_format=zarr_format)
        zarr.open_group(store).attrs[str(index)] = index

    with concurrent.futures.ThreadPoolExecutor(8) as threads:
        list(threads.map(set_attribute, range(8)))
    assert sorted(zarr.open_group(store).attrs.values()) == [*range(8)]


@pytest.mark.parametrize("layout", [{"zarr_format": 2, "fill_value": None}, {}, {"shards": (4, 4)}])
@pytest.mark.parametrize("dtype", ["i4", str])
def test_truncated_elements_do_not_return_when_the_array_grows(
    store: ZarrStore, layout: dict[str, Any], dtype: Any
) -> None:
    array = zarr.create_array(store, shape=(6, 6), chunks=(2, 2), dtype=dtype, **layout)
    expected = np.zeros((6, 6), array.dtype)
    array[:] = np.ones_like(expected)
    array.resize((3, 3))
    array[:] = expected[:3, :3] = np.full((3, 3), 2).astype(array.dtype)
    array.resize((6, 6))
    assert array[:].tolist() == expected.tolist()
