"""Scenarios with millions of small extents: aggregation, hidden versions, and the cost per stripe and fragment."""

from __future__ import annotations

import argparse
import random
import re
import statistics
import threading
import time
from collections.abc import Iterator

from bench.pool.measured_pool import MeasuredPool, start_measured_pool
from bench.results import MEBIBYTE, print_record

ARRAY_COUNT = 4
EXTENT_BYTES_MAX = 16 << 10
BLOCK_BYTES = 4096
CHUNK_BYTES = 16 * MEBIBYTE
STRIPE_PAYLOAD_BYTES_MAX = 8 * MEBIBYTE
WRITER_COUNT = 2000
READER_COUNT = 64
READ_COUNT_PER_PHASE = 2000
SNAPSHOT_COUNT_MAX = 3
REPLAY_ARGUMENTS = ("--processes", 4, "--queue-depth", 4)


class ExtentWorkload:
    """Writes of log-uniform length at Zipf-distributed blocks, with snapshots that are deleted out of order."""

    def __init__(self, array_bytes: int, seed: int) -> None:
        self.rng = random.Random(seed)
        self.block_count = array_bytes // BLOCK_BYTES
        # Per array and byte, 1 + the last phase that wrote it.
        self.last_phases = [bytearray(array_bytes + EXTENT_BYTES_MAX) for _ in range(ARRAY_COUNT)]
        self.snapshot_states: dict[int, list[bytes]] = {}

    def draw_extent(self) -> tuple[int, int, int]:
        random_fraction = self.rng.random
        popularity_rank = int((self.block_count + 1) ** random_fraction()) - 1
        # A prime multiplier scatters the popular blocks over the array.
        block = popularity_rank * 2_654_435_761 % self.block_count
        offset = block * BLOCK_BYTES + int(random_fraction() * BLOCK_BYTES)
        return int(random_fraction() * ARRAY_COUNT), offset, int((EXTENT_BYTES_MAX + 1) ** random_fraction())

    def generate_reads(self, phase: int) -> Iterator[str]:
        positions = ["", *(f"s{snapshot}" for snapshot in self.snapshot_states)]
        for index in range(READ_COUNT_PER_PHASE):
            array, offset, length = self.draw_extent()
            rank = WRITER_COUNT + index % READER_COUNT
            yield f"{phase},{rank},read,{array},{offset},{length},{self.rng.choice(positions)}\n"

    def generate_phase(self, phase: int, write_count: int) -> Iterator[str]:
        marks = memoryview(bytes([phase + 1]) * EXTENT_BYTES_MAX)
        for index in range(write_count):
            array, offset, length = self.draw_extent()
            self.last_phases[array][offset : offset + length] = marks[:length]
            yield f"{phase},{index % WRITER_COUNT},write,{array},{offset},{length},\n"
        yield from self.generate_reads(phase)
        yield f"{phase},0,snapshot,0,0,0,s{phase}\n"
        if len(self.snapshot_states) == SNAPSHOT_COUNT_MAX:
            deleted = self.rng.choice(list(self.snapshot_states))
            del self.snapshot_states[deleted]
            yield f"{phase},0,delete_snapshot,0,0,0,s{deleted}\n"
        self.snapshot_states[phase] = [bytes(state) for state in self.last_phases]

    def generate_full_reads(self, snapshot: str) -> Iterator[str]:
        for array, state in enumerate(self.last_phases):
            for offset in range(0, len(state), MEBIBYTE):
                yield f"0,{offset // MEBIBYTE % READER_COUNT},read,{array},{offset},{MEBIBYTE},{snapshot}\n"

    def count_needed(self, snapshot: int) -> tuple[int, int]:
        """Return the fewest entries and bytes that hold `snapshot` and the latest state, with no byte stored twice."""
        states = [(state, 0) for state in self.snapshot_states[snapshot]]
        states += [(bytes(state), snapshot + 1) for state in self.last_phases]
        lengths = [length for state, first_phase in states for length in measure_runs(state, first_phase)]
        return sum(-(-length // STRIPE_PAYLOAD_BYTES_MAX) for length in lengths), sum(lengths)


def measure_runs(state: bytes, first_phase: int) -> Iterator[int]:
    """Yield the length of each maximal range, within one chunk, that was written in `first_phase` or later."""
    is_written = state.translate(bytes(mark > first_phase for mark in range(256)))
    for start in range(0, len(state), CHUNK_BYTES):
        yield from (run.end() - run.start() for run in re.finditer(b"\x01+", is_written[start : start + CHUNK_BYTES]))


def kill_after_snapshot(pool: MeasuredPool, snapshot: str, is_finished: threading.Event) -> None:
    while not is_finished.wait(0.5):
        if snapshot.encode() in pool.run_binary_command("snapshot", "list", "soak").stdout.split():
            victim = len(range(pool.server_count)) // 2
            pool.kill_running_servers([victim])
            print_record("killed", server=victim)
            return


def run_extents(arguments: argparse.Namespace) -> None:
    """Overlapping extents under snapshots and readers, with a server killed at 40%."""
    workload, phase_count = ExtentWorkload(arguments.array_bytes, arguments.seed), 20
    write_count = arguments.extents // phase_count
    rows = (row for phase in range(phase_count) for row in workload.generate_phase(phase, write_count))
    with start_measured_pool(arguments.binary, arguments.directory, 20) as pool:
        pool.run_command("container", "create", "soak")
        is_finished = threading.Event()
        killer = threading.Thread(target=kill_after_snapshot, args=(pool, "s7", is_finished))
        killer.start()
        try:
            with pool.sample_usage(15):
                phases = pool.replay_rows(rows, "--container", "soak", *REPLAY_ARGUMENTS)
        finally:
            is_finished.set()
            killer.join()
        for phase in phases:
            fields = {name: phase[name] for name in ("phase", "write_seconds", "server_cpu_seconds")}
            latencies = {f"{name}_p99_ms": phase[f"{name}_latency_ms"]["p99"] for name in ("write", "read")}
            print_record("phase", **fields, **latencies)

        older, middle, _ = workload.snapshot_states
        pool.run_command("snapshot", "delete", "soak", f"s{middle}")
        pool.run_command("snapshot", "delete", "soak", f"s{phase_count - 1}")
        check_settled_state(pool, workload, "an older snapshot", older, f"s{older}")
        pool.run_command("snapshot", "delete", "soak", f"s{older}")
        pool.run_command("snapshot", "create", "soak", "last")
        check_settled_state(pool, workload, "a snapshot of the latest state", phase_count - 1, "")


def check_settled_state(pool: MeasuredPool, workload: ExtentWorkload, label: str, phase: int, snapshot: str) -> None:
    status = pool.print_usage(f"settled with {label}", wait_seconds=pool.wait_until_settled())
    needed_entry_count, needed_bytes = workload.count_needed(phase)
    print_record(
        f"ratios with {label}",
        needed_entry_count=needed_entry_count,
        entries_per_needed=status["index_entry_count"] / needed_entry_count,
        stored_per_live=status["stored_bytes"] / status["live_bytes"],
        # The replay's own record is live too, but not counted here.
        stored_per_needed=status["stored_bytes"] / needed_bytes,
    )
    pool.replay_rows(
        [*workload.generate_full_reads(snapshot), *workload.generate_full_reads("")], "--container", "soak"
    )


def run_hidden(arguments: argparse.Namespace) -> None:
    """Latency of 4 KiB reads above a million hidden versions, and above none."""
    range_count, write_counts = 256, {"none": 256, "hidden": 1_000_000}
    with start_measured_pool(arguments.binary, arguments.directory, 20) as pool:
        for container, write_count in write_counts.items():
            pool.run_command("container", "create", container, "--history-window", "1d")
            rows = []
            for phase in range(2):
                offsets = (index % range_count * BLOCK_BYTES for index in range(max(range_count, write_count // 2)))
                # Short hidden versions keep the data small. The last write to each range covers it.
                rows += [f"{2 * phase},{index % WRITER_COUNT},write,0,{at},64,\n" for index, at in enumerate(offsets)]
                rows += [f"{2 * phase + 1},0,write,0,{at * BLOCK_BYTES},{BLOCK_BYTES},\n" for at in range(range_count)]
                rows.append(f"{2 * phase + 1},0,snapshot,0,0,0,s{phase}\n")
            pool.replay_rows(rows, "--container", container, *REPLAY_ARGUMENTS)
        pool.print_usage("written")
        for snapshot in ("", "s0"):
            rows = [
                f"0,0,read,0,{index * 7 % range_count * BLOCK_BYTES},{BLOCK_BYTES},{snapshot}\n"
                for index in range(2000)
            ]
            medians: dict[str, list[float]] = {container: [] for container in write_counts}
            for container in [*write_counts] * 5:
                medians[container].append(pool.replay_rows(rows, "--container", container)[0]["read_latency_ms"]["p50"])
            none_ms, hidden_ms = map(statistics.median, medians.values())
            print_record(
                f"reads of {snapshot or 'latest'}", none_ms=none_ms, hidden_ms=hidden_ms, ratio=hidden_ms / none_ms
            )


def run_pressure(arguments: argparse.Namespace) -> None:
    """Three million versions in one group under a long history window, which exceed a target's index size limit."""
    with start_measured_pool(arguments.binary, arguments.directory, 5) as pool:
        pool.run_command("container", "create", "soak", "--history-window", "1d")
        for step in range(1, 7):
            rows = (f"0,{index % WRITER_COUNT},write,0,{index % 256 * BLOCK_BYTES},64,\n" for index in range(500_000))
            pool.replay_rows(rows, "--container", "soak", *REPLAY_ARGUMENTS)
            pool.print_usage("written", write_count=step * 500_000)


def run_memory(arguments: argparse.Namespace) -> None:
    """Resident memory per stripe and fragment, and the restart of a server with a million fragments."""
    # A full-width stripe puts one fragment on each server, and four of them have its index entry.
    server_count, step_count, fragment_bytes = arguments.servers, 4, arguments.fragment_bytes
    piece_bytes = (server_count - 2) * fragment_bytes
    with start_measured_pool(arguments.binary, arguments.directory, server_count) as pool:
        # A long history window keeps aggregation from combining the tiny stripes.
        pool.run_command("container", "create", "soak", "--history-window", "1d")
        write_count = arguments.fragments // step_count
        for step in range(step_count):
            rows = (
                f"0,{index % WRITER_COUNT},write,{step},{index * (128 << 10)},{piece_bytes},\n"
                for index in range(write_count)
            )
            tuning = ("--pack-size", 0, "--min-fragment-size", fragment_bytes)
            pool.replay_rows(rows, "--container", "soak", *tuning, *REPLAY_ARGUMENTS)
            print_memory(pool, "written")
        for index in range(3):
            pool.kill_running_servers([index])
            print_record("one server restarted", seconds=pool.time_start(), cpu_seconds=pool.read_cpu_seconds(index))
            pool.wait_until_settled()
        pool.kill_running_servers(range(pool.server_count))
        print_record("all servers restarted", seconds=pool.time_start())
        pool.wait_until_settled()
        print_memory(pool, "restarted")


def print_memory(pool: MeasuredPool, label: str) -> None:
    # Idle servers release their I/O buffers.
    time.sleep(12)
    status, resident_bytes = pool.get_status(), pool.sum_resident_bytes()
    fragment_count = sum(server["storage"]["fragment_count"] for server in status["servers"])
    print_record(
        label,
        stripe_count=status["stripe_count"],
        fragment_count=fragment_count,
        resident_mib=resident_bytes >> 20,
        budget_mib=(160 * 4 * status["stripe_count"] + 48 * fragment_count) >> 20,
    )
