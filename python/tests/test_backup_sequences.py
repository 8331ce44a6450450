"""Seeded sequences of changes and backups. Each restore must equal its source, and react equally to later changes."""

from __future__ import annotations

import contextlib
import hashlib
import random
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import zarr

import epochstore
from epochstore.files import FileSystem
from epochstore.zarr_store import ZarrStore

NAMES = ["a", "b", "c"]
OBJECT_IDS = [0, 1, 2**126]
OFFSETS = [0, 1, 4095, (1 << 20) - 7, (4 << 20) - 100, (16 << 20) - 3]
LENGTHS = [1, 100, 5000, 70_000, (1 << 20) + 1]
ELEMENT_COUNT = 6


def compute_digest(contents: bytes) -> tuple[int, str]:
    return len(contents), hashlib.sha1(contents).hexdigest()


def describe_checkpoint(run: epochstore.Run, entry: epochstore.CheckpointInfo) -> object:
    with run.open_checkpoint(id=entry.id) as checkpoint:
        variables = {name: variable[:].tolist() for name, variable in checkpoint.items()}
        return entry.step, entry.is_pinned, checkpoint.attrs, variables


def describe_container(run: epochstore.Run, *, includes_times: bool = True) -> dict[object, object]:
    """Return everything that a backup promises to restore."""
    state: dict[object, object] = {"retention": run.get_retention()}
    for name in run.list_arrays():
        if not name.startswith("incremental/"):
            state["array", name] = compute_digest(run.open_array(name).read().value)
    for object_id in OBJECT_IDS:
        values = run.open_object(object_id)
        for dkey in values.list_keys().value:
            for akey in values.list_keys(dkey).value:
                state["value", object_id, dkey, akey] = compute_digest(values.get(dkey, akey).value.value)
    files = FileSystem(run)
    for path in ["/", *files.find("/", withdirs=True)]:
        digest = compute_digest(files.cat_file(path)) if files.isfile(path) else None
        state["path", path] = digest, files.info(path)["mtime"] if includes_times else None
    for name in NAMES:
        with contextlib.suppress(FileNotFoundError):
            state["zarr", name] = zarr.open_array(ZarrStore(run), path=name, mode="r")[:].tolist()
    state["checkpoints"] = [describe_checkpoint(run, entry) for entry in run.list_checkpoints() if entry.is_complete]
    return state


class Changes:
    """Equal seeds and equal states give equal changes."""

    def __init__(self, run: epochstore.Run, seed: int) -> None:
        self.run, self.random, self.files = run.pool.container(run.name), random.Random(seed), FileSystem(run)

    def apply_changes(self, count: int, *, may_roll_back: bool = True) -> list[tuple[str, str | None]]:
        """Return the name of each change, with the type of its refusal."""
        weights = {
            self.write_array: 6,
            self.punch_array: 3,
            self.delete_array: 1,
            self.put_value: 4,
            self.punch_values: 2,
            self.write_file: 5,
            self.move_path: 3,
            self.remove_path: 1,
            self.change_zarr_array: 3,
            self.write_checkpoints: 4,
            self.change_checkpoint: 3,
            self.replace_snapshot: may_roll_back,
            self.roll_back: may_roll_back,
        }
        outcomes = []
        for change in self.random.choices(list(weights), list(weights.values()), k=count):
            try:
                change()
                outcomes.append((change.__name__, None))
            except (
                OSError,
                epochstore.ConditionFailedError,
                epochstore.InvalidArgumentError,
                epochstore.NotFoundError,
            ) as error:
                outcomes.append((change.__name__, type(error).__name__))
        return outcomes

    def draw_name(self) -> str:
        return self.random.choice(NAMES)

    def draw_path(self) -> str:
        return "/".join([*self.random.choices(["x", "y"], k=self.random.randint(0, 2)), self.draw_name()])

    def draw_existing_path(self) -> str:
        return self.random.choice([path for path in self.files.find("/", withdirs=True) if path != "/"] or NAMES)

    def draw_bytes(self) -> bytes:
        return self.random.randbytes(self.random.choice(LENGTHS))

    def write_array(self) -> None:
        extents = [
            (offset + self.random.randrange(200), self.draw_bytes()) for offset in self.random.sample(OFFSETS, 2)
        ]
        self.run.open_array(self.draw_name(), create=True).write_many(extents)

    def punch_array(self) -> None:
        offset, length = self.random.choice(OFFSETS), self.random.choice([*LENGTHS, 32 << 20])
        self.run.open_array(self.draw_name()).punch(offset + self.random.randrange(200), length)

    def delete_array(self) -> None:
        self.run.delete_array(self.draw_name())

    def put_value(self) -> None:
        value = self.random.choice([b"", b"equal", self.draw_bytes(), self.draw_bytes()])
        self.run.open_object(self.random.choice(OBJECT_IDS)).put(self.draw_name(), self.draw_name(), value)

    def punch_values(self) -> None:
        values, key_count = self.run.open_object(self.random.choice(OBJECT_IDS)), self.random.choice([0, 1, 1, 2, 2])
        (values.punch if key_count else values.punch_all)(*[self.draw_name() for _ in range(key_count)])

    def write_file(self) -> None:
        with self.files.open(self.draw_path(), self.random.choice(["wb", "ab"])) as file:
            file.write(self.draw_bytes())

    def move_path(self) -> None:
        source = self.draw_existing_path()
        self.files.replace(
            source, self.random.choice(["x", "y", "x/y"]) if self.files.isdir(source) else self.draw_path()
        )

    def remove_path(self) -> None:
        self.files.rm(self.draw_existing_path(), recursive=True)

    def change_zarr_array(self) -> None:
        store, name, length = ZarrStore(self.run), self.draw_name(), self.random.randint(1, 20)
        values = np.arange(length) + self.random.randrange(1000)
        match self.random.randrange(4) if name in zarr.open_group(store) else 0:
            case 0:
                zarr.create_array(store, name=name, data=values, chunks=(3,), overwrite=True)
            case 1:
                zarr.open_array(store, path=name, mode="r+").resize((length,))
            case _:
                zarr.open_array(store, path=name, mode="r+").append(values)

    def write_checkpoints(self) -> None:
        """Write up to three attempts, each of which begins during the background commit of the one before."""
        steps = [entry.step for entry in self.run.list_checkpoints() if entry.is_complete]
        step, commits = steps[-1] if steps else 0, []
        try:
            for _ in range(self.random.randint(1, 3)):
                step += self.random.choice([-1, 0, 1, 1, 1, 1, 1, 1])
                writer = self.run.begin_checkpoint(step)
                writer.attrs["tag"] = value = self.random.randrange(1000)
                for name in self.random.sample(NAMES, self.random.randint(0, 2)):
                    is_incremental, index = self.random.random() < 0.9, self.random.randrange(ELEMENT_COUNT)
                    variable = writer.define(name, ELEMENT_COUNT, "i4", incremental=is_incremental)
                    variable[index if is_incremental and self.random.random() < 0.7 else ...] = value
                writer.flush()
                if self.random.random() < 0.15:
                    writer.abort()
                else:
                    commits.append(writer.start_commit())
        finally:
            for commit in commits:
                with contextlib.suppress(epochstore.ConditionFailedError):
                    commit.wait()

    def change_checkpoint(self) -> None:
        ids = [entry.id for entry in self.run.list_checkpoints() if entry.is_complete]
        change = self.random.choice([self.run.delete_checkpoint, self.run.pin_checkpoint, self.run.unpin_checkpoint])
        if ids and self.random.random() < 0.8:
            change(id=self.random.choice(ids))
        else:
            self.run.set_retention(self.random.choice([None, 1, 2, 4]))

    def replace_snapshot(self) -> None:
        name = self.draw_name()
        with contextlib.suppress(epochstore.NotFoundError):
            self.run.delete_snapshot(name)
        self.run.create_snapshot(name)

    def roll_back(self) -> None:
        names = [snapshot.name for snapshot in self.run.list_snapshots() if not snapshot.name.startswith("reader-")]
        self.run.roll_back(self.random.choice(names or NAMES))


@contextlib.contextmanager
def restore_container(run: epochstore.Run, directory: Path, number: int, **options: Any) -> Iterator[epochstore.Run]:
    name = f"{run.name}-restored"
    run.pool.restore_backup(directory, name, number=number, **options)
    yield run.pool.container(name)
    run.pool.delete_container(name)


def check_sequence(run: epochstore.Run, directory: Path, seed: int, backup_count: int, change_count: int) -> None:
    generator, states = random.Random(seed), {}
    for _ in range(backup_count):
        Changes(run, generator.getrandbits(32)).apply_changes(change_count)
        state = describe_container(run)
        number = run.create_backup(directory, full=generator.random() < 0.15).number
        states[number] = state
        with restore_container(run, directory, number, redundancy=generator.choice([None, "3x", "2+2"])) as restored:
            assert describe_container(restored) == state
            twin_seed, results = generator.getrandbits(32), []
            for container in [restored, run]:
                outcomes = Changes(container, twin_seed).apply_changes(change_count, may_roll_back=False)
                results.append((outcomes, describe_container(container, includes_times=False)))
            assert results[0] == results[1]
        if generator.random() < 0.4:
            epochstore.prune_backups(directory, generator.randint(1, 4))
    for backup in epochstore.list_backups(directory)[:-1]:
        if backup.state == "complete":
            with restore_container(run, directory, backup.number) as restored:
                assert describe_container(restored) == states[backup.number]


@pytest.mark.parametrize("seed", range(2))
def test_each_restore_equals_its_source(run: epochstore.Run, tmp_path: Path, seed: int) -> None:
    check_sequence(run, tmp_path, seed, backup_count=4, change_count=20)
