"""The client of byte arrays, single values and snapshots, and the reader of everything that it wrote."""

from __future__ import annotations

import contextlib
import functools
import random
import time
from collections import deque
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import epochstore
from audit.history import load_calls, select_calls
from audit.payload import ZERO_TAG, encode_runs, generate_bytes
from audit.workload import CHUNK_BYTES, Client, draw_tag, get_object_container

HOT_ARRAY_NAMES = ("hot-0", "hot-1")
COLD_ARRAY_NAME = "cold"
"""Its writes are never overwritten, so the final read notices the loss of any of them."""
_WINDOW_BYTES = 1 << 20
# All clients overwrite these ranges, each of which has a chunk boundary at its centre.
_WINDOW_OFFSETS = [index * CHUNK_BYTES - _WINDOW_BYTES // 2 for index in (1, 2, 7, 2**30 + 3)]
_VALUE_KEYS = [f"dkey-{dkey_index}/akey-{akey_index}" for dkey_index in range(6) for akey_index in range(2)]
_THREAD_COUNT = 3
_MEAN_DELAY_SECONDS = 0.02


class ObjectCalls:
    """The logged form of each call. A `position` is empty, or has a `snapshot`, or an `epoch` and its `epoch_time`."""

    def __init__(self, client: Client) -> None:
        self.log = client.log
        self.container = client.open_container(get_object_container(self.log.client))
        with self.log.record_call("open_arrays"):
            self.arrays = {name: self.container.open_array(name) for name in (*HOT_ARRAY_NAMES, COLD_ARRAY_NAME)}
        self.values = self.container.open_object(1)

    def write_extents(self, target: str, extents: list[tuple[int, int]], tag: int) -> int:
        parts = [(offset, generate_bytes(tag, offset, length)) for offset, length in extents]
        with self.log.record_call("write", target=target, extents=extents, tag=tag) as result:
            result["epoch"] = epoch = self.arrays[target].write_many(parts)
        return epoch

    def punch_extent(self, target: str, extent: tuple[int, int]) -> None:
        with self.log.record_call("punch", target=target, extents=[extent], tag=ZERO_TAG) as result:
            result["epoch"] = self.arrays[target].punch(*extent)

    def read_extent(self, target: str, extent: tuple[int, int], position: dict[str, Any]) -> None:
        with self.log.record_call("read", target=target, extents=[extent], **position) as result:
            epoch, data = self.arrays[target].read(
                *extent, epoch=position.get("epoch"), snapshot=position.get("snapshot")
            )
            result.update(epoch=epoch, length=len(data), runs=encode_runs(extent[0], data))

    def put_value(self, target: str, tag: int, length: int, **condition: int | None) -> None:
        (dkey, akey), data = target.split("/"), generate_bytes(tag, 0, length)
        put: Callable[..., int] = self.values.put_if if condition else self.values.put
        with self.log.record_call("put_value", target=target, tag=tag, length=length, **condition) as result:
            result["epoch"] = put(dkey, akey, data, **condition)

    def punch_value(self, target: str) -> None:
        with self.log.record_call("punch_value", target=target) as result:
            result["epoch"] = self.values.punch(*target.split("/"))

    def get_value(self, target: str, position: dict[str, Any]) -> int | None:
        """Return the epoch of the value's write."""
        dkey, akey = target.split("/")
        with self.log.record_call("get_value", target=target, **position) as result:
            epoch, stored = self.values.get(dkey, akey, epoch=position.get("epoch"), snapshot=position.get("snapshot"))
            write_epoch, data = stored or (None, b"")
            result.update(epoch=epoch, write_epoch=write_epoch, length=len(data), runs=encode_runs(0, data))
        return write_epoch

    def create_snapshot(self, generator: random.Random) -> str:
        name = f"snapshot-{draw_tag(generator):x}"
        with self.log.record_call("create_snapshot", snapshot=name) as result:
            result["epoch"] = self.container.create_snapshot(name).epoch
        return name

    def delete_snapshot(self, name: str) -> None:
        with self.log.record_call("delete_snapshot", snapshot=name):
            self.container.delete_snapshot(name)

    def list_snapshots(self) -> list[str]:
        with self.log.record_call("list_snapshots") as result:
            result["epochs"] = {snapshot.name: snapshot.epoch for snapshot in self.container.list_snapshots()}
        return list(result["epochs"])


class _ClientThread:
    """Draws the calls of one thread."""

    def __init__(self, calls: ObjectCalls, generator: random.Random) -> None:
        self.calls = calls
        self.generator = generator
        self.recent_positions: deque[dict[str, Any]] = deque(maxlen=40)
        self.listed_snapshots: list[str] = []
        self.own_snapshots: list[str] = []

    def run_calls(self, client: Client) -> None:
        weights: dict[Callable[[], object], float] = {
            self.write_hot_extents: 30,
            self.write_cold_extent: 5,
            lambda: self.calls.punch_extent(self.generator.choice(HOT_ARRAY_NAMES), self.draw_extent()): 2,
            self.read_hot_extent: 35,
            self.update_value: 10,
            lambda: self.calls.get_value(self.generator.choice(_VALUE_KEYS), self.draw_position()): 10,
            self.replace_snapshot: 0.5,
            self.list_snapshots: 2,
        }
        while client.is_running():
            # The log has the error, and the checks decide whether it is allowed.
            with contextlib.suppress(epochstore.Error):
                self.generator.choices(list(weights), list(weights.values()))[0]()
            time.sleep(self.generator.expovariate(1 / _MEAN_DELAY_SECONDS))

    def draw_length(self, exponent_max: float) -> int:
        return int(2 ** self.generator.uniform(0, exponent_max))

    def draw_extent(self, length_factor: int = 1) -> tuple[int, int]:
        length = min(self.draw_length(20) * length_factor, _WINDOW_BYTES)
        is_across_chunks = self.generator.random() < 0.3
        start = self.generator.randint(0, _WINDOW_BYTES - length)
        if is_across_chunks:
            start = (_WINDOW_BYTES - length) // 2
        return self.generator.choice(_WINDOW_OFFSETS) + start, length

    def draw_position(self) -> dict[str, Any]:
        snapshot_positions = [{"snapshot": name} for name in self.listed_snapshots]
        candidates = self.generator.choice([[], [], list(self.recent_positions), snapshot_positions])
        return self.generator.choice(candidates) if candidates else {}

    def write_hot_extents(self) -> None:
        extents = [self.draw_extent() for _ in range(self.generator.choice([1, 1, 1, 3]))]
        start_time = time.monotonic()
        epoch = self.calls.write_extents(self.generator.choice(HOT_ARRAY_NAMES), extents, draw_tag(self.generator))
        self.recent_positions.append({"epoch": epoch, "epoch_time": start_time})

    def write_cold_extent(self) -> None:
        extent = (self.generator.randrange(2**50), self.draw_length(18))
        self.calls.write_extents(COLD_ARRAY_NAME, [extent], draw_tag(self.generator))

    def read_hot_extent(self) -> None:
        self.calls.read_extent(self.generator.choice(HOT_ARRAY_NAMES), self.draw_extent(64), self.draw_position())

    def update_value(self) -> None:
        target, choice = self.generator.choice(_VALUE_KEYS), self.generator.random()
        if choice < 0.1:
            self.calls.punch_value(target)
            return
        condition = {"expected_epoch": self.calls.get_value(target, {})} if choice < 0.5 else {}
        self.calls.put_value(target, draw_tag(self.generator), 7 + self.draw_length(17), **condition)

    def list_snapshots(self) -> None:
        self.listed_snapshots = self.calls.list_snapshots()

    def replace_snapshot(self) -> None:
        self.own_snapshots.append(self.calls.create_snapshot(self.generator))
        if len(self.own_snapshots) > 1:
            # Either one, so that some snapshots outlive many faults.
            self.calls.delete_snapshot(self.own_snapshots.pop(self.generator.randrange(2)))


def run_object_client(client: Client) -> None:
    calls = ObjectCalls(client)
    threads = [_ClientThread(calls, client.create_generator(index)) for index in range(_THREAD_COUNT)]
    with ThreadPoolExecutor(_THREAD_COUNT) as executor:
        list(executor.map(lambda thread: thread.run_calls(client), threads))


def run_bulk_client(client: Client) -> None:
    """Write cold extents of up to 24 MiB, and scan hot windows with the regular strides that cause read-ahead."""
    calls, generator = ObjectCalls(client), client.create_generator()
    while client.wait_while_running(generator.uniform(0, 2)):
        with contextlib.suppress(epochstore.Error):
            extent = (generator.randrange(2**50), int(2 ** generator.uniform(18, 24.5)))
            calls.write_extents(COLD_ARRAY_NAME, [extent], draw_tag(generator))
            target, window_offset = generator.choice(HOT_ARRAY_NAMES), generator.choice(_WINDOW_OFFSETS)
            stride = _WINDOW_BYTES // generator.choice([16, 64])
            length = stride // generator.choice([1, 4])
            for offset in range(window_offset, window_offset + _WINDOW_BYTES, stride):
                calls.read_extent(target, (offset, length), {})


def read_hot_windows(client: Client) -> None:
    """Read the latest state of every window once. Each read has its own thread, since it may wait for the timeout."""
    calls = ObjectCalls(client)
    _run_reads(_list_window_reads(calls, {}), len(HOT_ARRAY_NAMES) * len(_WINDOW_OFFSETS))


def read_all_objects(client: Client) -> None:
    """Read every cold write, and every window and value in the latest state and in each snapshot."""
    calls = ObjectCalls(client)
    reads: list[Callable[[], object]] = [
        functools.partial(calls.read_extent, COLD_ARRAY_NAME, write.arguments["extents"][0], {})
        for write in select_calls(load_calls(client.directory), "write")
        if write.arguments["target"] == COLD_ARRAY_NAME
        and get_object_container(write.client) == get_object_container(client.log.client)
    ]
    for position in [{}, *({"snapshot": name} for name in calls.list_snapshots())]:
        reads += _list_window_reads(calls, position)
        reads += [functools.partial(calls.get_value, key, position) for key in _VALUE_KEYS]
    _run_reads(reads, _THREAD_COUNT)


def _list_window_reads(calls: ObjectCalls, position: dict[str, Any]) -> list[Callable[[], object]]:
    return [
        functools.partial(calls.read_extent, name, (offset, _WINDOW_BYTES), position)
        for name in HOT_ARRAY_NAMES
        for offset in _WINDOW_OFFSETS
    ]


def _run_reads(reads: list[Callable[[], object]], thread_count: int) -> None:
    with ThreadPoolExecutor(thread_count) as executor:
        for future in [executor.submit(read) for read in reads]:
            with contextlib.suppress(epochstore.Error):
                future.result()
