"""A seeded load of data and catalog changes that records its acknowledgments, and its verification after a crash.

The stored pools of `upgrade_support.py` contain this load, so the data of an existing workload must not change.
"""

import itertools
import os
import random
import subprocess
import sys
import threading
from collections import Counter
from collections.abc import Container, Iterable
from pathlib import Path

import numpy

import epochstore
from support import assert_equal, assert_true, list_complete_steps, wait_until

CHUNK_BYTES = 16 << 20


class Workload:
    """Sequential operations in the container `name`, which is also their seed. The last one may be unacknowledged."""

    def __init__(self, client: epochstore.Pool, name: str) -> None:
        self.client, self.name, self.run = client, name, client.container(name)

    def make_bytes(self, index: int, lengths: tuple[int, ...]) -> bytes:
        """Return nonzero bytes that depend on their offset, but compress well."""
        generator = random.Random(f"{self.name}/{type(self).__name__}/{index}")
        offsets = numpy.arange(lengths[int(generator.random() * len(lengths))])
        return ((int(generator.random() * 255) + offsets + offsets // 4099) % 255 + 1).astype("u1").tobytes()


class CrossGroupWrites(Workload):
    """Each operation writes to several chunks atomically."""

    CHUNK_COUNT, LENGTHS = 4, (100, 9000, 200_000)

    def list_offsets(self, index: int) -> list[int]:
        return [(index * self.CHUNK_COUNT + chunk) * CHUNK_BYTES for chunk in range(self.CHUNK_COUNT)]

    def run_operation(self, index: int) -> None:
        data = self.make_bytes(index, self.LENGTHS)
        array = self.run.open_array(type(self).__name__, create=True)
        array.write_many((offset, data) for offset in self.list_offsets(index))

    def verify_operations(self, acknowledged_count: int) -> None:
        array = self.run.open_array(type(self).__name__)
        for index in range(acknowledged_count + 1):
            expected = self.make_bytes(index, self.LENGTHS)
            pieces = {bytes(array.read(offset, len(expected)).value) for offset in self.list_offsets(index)}
            is_aborted = index == acknowledged_count and not any(map(any, pieces))
            assert_true(is_aborted or pieces == {expected}, f"{self.name}: array write {index} has wrong bytes")


class InlineCrossGroupWrites(CrossGroupWrites):
    """These writes have no fragments, so one is nearly always between its first intent and its last resolution."""

    CHUNK_COUNT, LENGTHS = 12, (64,)


class Values(Workload):
    LENGTHS = (10, 1000, 30_000)

    def run_operation(self, index: int) -> None:
        self.run.open_object(1).put(str(index), "akey", self.make_bytes(index, self.LENGTHS))

    def verify_operations(self, acknowledged_count: int) -> None:
        for index in range(acknowledged_count + 1):
            entry = self.run.open_object(1).get(str(index), "akey").value
            assert_true(
                bytes(entry.value) == self.make_bytes(index, self.LENGTHS) if entry else index == acknowledged_count,
                f"{self.name}: value {index} is missing or wrong",
            )


class Checkpoints(Workload):
    LENGTHS = (64, 400_000)

    def run_operation(self, index: int) -> None:
        values = numpy.frombuffer(self.make_bytes(index, self.LENGTHS), "u1")
        with self.run.begin_checkpoint(index) as checkpoint:
            checkpoint.define("field", values.shape, "u1")[:] = values

    def verify_operations(self, acknowledged_count: int) -> None:
        steps = list_complete_steps(self.run)
        assert_equal(set(steps) - {acknowledged_count}, set(range(acknowledged_count)), f"{self.name}: steps")
        for step in steps:
            with self.run.open_checkpoint(step=step) as checkpoint:
                is_equal = checkpoint["field"][:].tobytes() == self.make_bytes(step, self.LENGTHS)
            assert_true(is_equal, f"{self.name}: step {step} has wrong values")


class HashedCheckpoints(Checkpoints):
    """These values do not compress, so a checkpoint has several data fragments."""

    def __init__(self, client: epochstore.Pool, name: str) -> None:
        client.container(f"{name}-hashed", create=True)
        super().__init__(client, f"{name}-hashed")

    def make_bytes(self, index: int, lengths: tuple[int, ...]) -> bytes:
        generator = random.Random(f"{self.name}/{index}")
        return generator.randbytes(generator.choice(lengths))


class Snapshots(Workload):
    """Each operation overwrites one value, and takes a snapshot."""

    def run_operation(self, index: int) -> None:
        self.run.open_object(2).put("dkey", "akey", str(index).encode())
        self.run.create_snapshot(f"snapshot-{index}")

    def verify_operations(self, acknowledged_count: int) -> None:
        for index in range(acknowledged_count):
            entry = self.run.open_object(2).get("dkey", "akey", snapshot=f"snapshot-{index}").value
            assert_equal(entry and int(bytes(entry.value)), index, f"{self.name}: value in snapshot {index}")


class Containers(Workload):
    """Every third operation deletes the container of the one before it. The others create one."""

    def run_operation(self, index: int) -> None:
        if index % 3 == 2:
            self.client.delete_container(f"{self.name}-child-{index - 1}")
        else:
            self.client.container(f"{self.name}-child-{index}", create=True)

    def verify_operations(self, acknowledged_count: int) -> None:
        prefix = f"{self.name}-child-"
        actual = {int(name.removeprefix(prefix)) for name in self.client.list_containers() if name.startswith(prefix)}
        expected = [
            {index for index in range(count) if index % 3 == 0 or (index % 3 == 1 and index == count - 1)}
            for count in (acknowledged_count, acknowledged_count + 1)
        ]
        assert_true(actual in expected, f"{self.name}: containers: expected one of {expected}, got {actual}")


class IncrementalCheckpoints(Workload):
    """A job with retention. Each step writes one row of an incremental variable, which keeps the other rows."""

    ROW_COUNT, ROW_BYTES, FILL_VALUE = 50, 9000, 7

    def __init__(self, client: epochstore.Pool, name: str) -> None:
        client.container(f"{name}-job", create=True)
        super().__init__(client, f"{name}-job")

    def make_row(self, step: int) -> numpy.ndarray:
        return numpy.frombuffer(self.make_bytes(step, (self.ROW_BYTES,)), "u1")

    def run_operation(self, index: int) -> None:
        if index == 0:
            self.run.set_retention(2)
        with self.run.begin_checkpoint(index) as checkpoint:
            shape = (self.ROW_COUNT, self.ROW_BYTES)
            variable = checkpoint.define("field", shape, "u1", fill_value=self.FILL_VALUE, incremental=True)
            variable[index % self.ROW_COUNT] = self.make_row(index)

    def verify_operations(self, acknowledged_count: int) -> int:
        """Return the count of operations that have taken effect."""
        with self.run.open_checkpoint() as checkpoint:
            count, actual = checkpoint.step + 1, checkpoint["field"][:]
        assert_true(count - acknowledged_count in (0, 1), f"{self.name}: {count} of {acknowledged_count} steps")
        expected = numpy.full(actual.shape, self.FILL_VALUE, "u1")
        for step in range(count):
            expected[step % self.ROW_COUNT] = self.make_row(step)
        assert_true(numpy.array_equal(actual, expected), f"{self.name}: step {count - 1} has wrong values")
        return count


class Files(Workload):
    """Each operation writes a file, and renames it."""

    LENGTHS = (10, 9000, 100_000)

    def __init__(self, client: epochstore.Pool, name: str) -> None:
        from epochstore.files import FileSystem

        super().__init__(client, name)
        self.file_system = FileSystem(self.run)

    def run_operation(self, index: int) -> None:
        self.file_system.makedirs("output", exist_ok=True)
        self.file_system.pipe_file("partial", self.make_bytes(index, self.LENGTHS))
        self.file_system.replace("partial", f"output/{index}")

    def verify_operations(self, acknowledged_count: int) -> int:
        """Return the count of operations that have taken effect."""
        count = len(self.file_system.ls("output"))
        assert_true(count - acknowledged_count in (0, 1), f"{self.name}: {count} of {acknowledged_count} files")
        for index in range(count):
            is_equal = self.file_system.cat_file(f"output/{index}") == self.make_bytes(index, self.LENGTHS)
            assert_true(is_equal, f"{self.name}: file {index} has wrong bytes")
        return count


class ZarrAppends(Workload):
    """Each operation appends one and a half chunks to an array in a `ZarrStore`."""

    LENGTH = 6000

    def __init__(self, client: epochstore.Pool, name: str) -> None:
        super().__init__(client, name)
        self.store = self.open_store()

    def open_store(self) -> object:
        from epochstore.zarr_store import ZarrStore

        return ZarrStore(self.run)

    def open_array(self, mode: str):
        import zarr

        return zarr.open_array(self.store, path="field", mode=mode, shape=0, chunks=self.LENGTH * 2 // 3, dtype="u1")

    def run_operation(self, index: int) -> None:
        self.open_array("r+" if index else "w").append(numpy.frombuffer(self.make_bytes(index, (self.LENGTH,)), "u1"))

    def verify_operations(self, acknowledged_count: int) -> int:
        """Return the count of operations that have taken effect."""
        actual, label = self.open_array("r")[:].tobytes(), f"{self.name}: {type(self).__name__}"
        count = len(actual) // self.LENGTH
        assert_true(count - acknowledged_count in (0, 1), f"{label} has {count} of {acknowledged_count} appends")
        expected = b"".join(self.make_bytes(index, (self.LENGTH,)) for index in range(count))
        assert_true(actual == expected, f"{label} has wrong values after {count} of {acknowledged_count} appends")
        return count


class ZarrUrlAppends(ZarrAppends):
    """The same in a directory of files."""

    def open_store(self) -> object:
        return f"epochstore://{self.name}/store.zarr"


WORKLOAD_TYPES = (CrossGroupWrites, InlineCrossGroupWrites, Values, Checkpoints, Snapshots, Containers)
# Another process can continue these.
JOB_WORKLOAD_TYPES = (IncrementalCheckpoints, Files, ZarrAppends, ZarrUrlAppends)


def select_workload_types(names: Container[str]) -> list[type[Workload]]:
    workload_types = (*WORKLOAD_TYPES, *JOB_WORKLOAD_TYPES, HashedCheckpoints)
    return [workload_type for workload_type in workload_types if workload_type.__name__ in names]


class LoadProcess:
    """A client process that creates the container `name`, and runs workloads concurrently."""

    def __init__(self, name: str, workload_types: Iterable[type[Workload]] = WORKLOAD_TYPES) -> None:
        self.type_names = [workload_type.__name__ for workload_type in workload_types]
        self.output_path = Path(f"{name}.acknowledged")
        with open(self.output_path, "a") as output_file:
            self.process = subprocess.Popen([sys.executable, __file__, name, *self.type_names], stdout=output_file)

    def count_acknowledgments(self) -> Counter[str]:
        return Counter(self.output_path.read_text().split())

    def wait_for_acknowledgments(self, count: int) -> None:
        has_count = wait_until(
            lambda: all(self.count_acknowledgments()[name] >= count for name in self.type_names), 120
        )
        assert_true(has_count, f"expected {count} acknowledgments per workload, got {self.count_acknowledgments()}")

    def kill_process(self) -> Counter[str]:
        """Return the final count of acknowledged operations of each workload."""
        self.process.kill()
        self.process.wait()
        return self.count_acknowledgments()


def verify_loads(counts_by_name: dict[str, Counter[str]]) -> None:
    client = epochstore.connect()
    for name, counts in counts_by_name.items():
        for workload_type in dict.fromkeys([*WORKLOAD_TYPES, *select_workload_types(counts)]):
            workload_type(client, name).verify_operations(counts[workload_type.__name__])


def continue_jobs(counts_by_name: dict[str, Counter[str]]) -> None:
    """Restart each of the `JOB_WORKLOAD_TYPES` that has run, for two more operations, and update its count."""
    client = epochstore.connect()
    for name, counts in counts_by_name.items():
        for workload_type in filter(JOB_WORKLOAD_TYPES.__contains__, select_workload_types(counts)):
            workload = workload_type(client, name)
            count = workload.verify_operations(counts[workload_type.__name__])
            for index in range(count, count + 2):
                workload.run_operation(index)
                counts[workload_type.__name__] = index + 1


def run_workload(workload: Workload) -> None:
    for index in itertools.count():
        workload.run_operation(index)
        os.write(sys.stdout.fileno(), f"{type(workload).__name__}\n".encode())


def start_workloads(name: str, *type_names: str) -> None:
    client = epochstore.connect()
    client.container(name, create=True)
    for workload_type in select_workload_types(type_names):
        threading.Thread(target=run_workload, args=[workload_type(client, name)]).start()


if __name__ == "__main__":
    start_workloads(*sys.argv[1:])
    threading.Event().wait()
