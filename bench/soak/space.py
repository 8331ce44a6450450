"""Scenarios near the capacity: rotating checkpoints, and a pool that is full."""

from __future__ import annotations

import argparse
import random
import statistics
from collections.abc import Iterator

from bench.pool.measured_pool import MeasuredPool, start_measured_pool
from bench.replay.trace import assign_ranks, compute_array_sizes, tile_arrays
from bench.results import MEBIBYTE, print_record

SERVER_COUNT = 20
RANK_COUNT = 1000
KEPT_CHECKPOINT_COUNT = 2
CHECKPOINTS_PER_RESTART = 10
STORED_BYTES_PER_BYTE = 1.125


def generate_checkpoint(rng: random.Random, step: int, total_bytes: int, has_new_arrays: bool) -> Iterator[str]:
    """Yield one checkpoint and the deletion of the oldest one, then a phase that reads a tenth of it."""
    sizes = compute_array_sizes(total_bytes)

    def format_rows(phase: int, operation: str, snapshot: str) -> list[str]:
        extents = tile_arrays(rng, sizes, 64 << 10, 4 * MEBIBYTE)
        rows = assign_ranks(rng, extents, range(RANK_COUNT), phase, operation, snapshot)
        prefix = f"{step}-" if has_new_arrays else ""
        return [
            f"{phase},{row.rank},{row.op},{prefix}{row.array},{row.offset},{row.length},{snapshot}\n" for row in rows
        ]

    yield from format_rows(2 * step, "write", "")
    yield f"{2 * step},0,snapshot,0,0,0,s{step}\n"
    if (oldest := step - KEPT_CHECKPOINT_COUNT) >= 0:
        yield f"{2 * step},0,delete_snapshot,0,0,0,s{oldest}\n"
    if has_new_arrays:
        # Its snapshot keeps the checkpoint. Arrays that still existed would be in the next snapshot too.
        yield from (f"{2 * step + 1},0,delete_array,{step}-{array},0,0,\n" for array in range(len(sizes)))
    yield from format_rows(2 * step + 1, "read", f"s{step}")[::10]


def run_rotation(arguments: argparse.Namespace) -> None:
    """Checkpoints back to back, keeping two, on a pool that is 70% full while it writes the third."""
    peak_bytes = (KEPT_CHECKPOINT_COUNT + 1) * arguments.checkpoint_bytes * STORED_BYTES_PER_BYTE
    capacity_bytes = int(peak_bytes / arguments.full_fraction / SERVER_COUNT)
    for has_new_arrays in (False, True):
        options = ("--capacity", capacity_bytes, "--targets", 1)
        with start_measured_pool(arguments.binary, arguments.directory, SERVER_COUNT, *options) as pool:
            rotate_checkpoints(pool, arguments, has_new_arrays)


def rotate_checkpoints(pool: MeasuredPool, arguments: argparse.Namespace, has_new_arrays: bool) -> None:
    rng, durations = random.Random(arguments.seed), []
    label = "new arrays" if has_new_arrays else "same arrays"
    for first_step in range(0, arguments.checkpoints, CHECKPOINTS_PER_RESTART):
        steps = range(first_step, min(first_step + CHECKPOINTS_PER_RESTART, arguments.checkpoints))
        rows = (
            row for step in steps for row in generate_checkpoint(rng, step, arguments.checkpoint_bytes, has_new_arrays)
        )
        phases = pool.replay_rows(rows, "--container", "soak")
        durations += [phase["write_seconds"] for phase in phases if phase["write_bytes"]]
        pool.wait_until_settled()
        device_bytes = pool.get_status()["device_write_bytes"]
        pool.print_usage(
            label,
            checkpoint_count=steps.stop,
            file_mib=pool.sum_file_bytes() >> 20,
            device_bytes_per_byte=device_bytes / (len(steps) * arguments.checkpoint_bytes),
        )
        pool.kill_running_servers(range(pool.server_count))
        print_record("all servers restarted", seconds=pool.time_start())
        pool.wait_until_settled()
    median = statistics.median(durations)
    print_record(
        label,
        median_seconds=median,
        worst_per_median=max(durations) / median,
        seconds=" ".join(f"{duration:.2f}" for duration in durations),
    )


def run_full(arguments: argparse.Namespace) -> None:
    """Fill the pool three times. With --capacity '' the limit is the file system of --directory, so use a small one."""
    capacity = ("--capacity", arguments.capacity) if arguments.capacity else ()
    contents = random.Random(arguments.seed).randbytes(16 * MEBIBYTE)
    arguments.directory.mkdir(parents=True, exist_ok=True)
    input_path = arguments.directory / "input"
    input_path.write_bytes(contents)
    with start_measured_pool(arguments.binary, arguments.directory, 8, *capacity) as pool:
        pool.run_command("container", "create", "soak")
        pool.run_command("put", "soak/kept", input_path)
        for cycle in range(3):
            offset = 0
            while (
                result := pool.run_binary_command("put", "soak/filler", input_path, "--offset", offset)
            ).returncode == 0:
                offset += len(contents)
            if b"no space" not in result.stderr.lower():
                raise RuntimeError(f"expected NoSpace, got {result.stderr!r}")
            if pool.run_binary_command("get", "soak/kept").stdout != contents:
                raise RuntimeError("the full pool did not return the array")
            pool.print_usage("full", cycle=cycle, accepted_mib=offset >> 20)
            if cycle == 1:
                pool.kill_running_servers(range(pool.server_count))
                print_record("all servers restarted", seconds=pool.time_start())
            pool.run_command("array", "delete", "soak/filler")
            pool.print_usage("deleted", wait_seconds=pool.wait_until_settled())
        pool.run_command("put", "soak/kept", input_path)
    input_path.unlink()
