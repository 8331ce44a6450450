"""Measure the CPU time of one small checkpoint as a local pool gains other containers and kept checkpoints."""

from __future__ import annotations

import argparse
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import epochstore
from harness.pool import LocalPool


def write_checkpoints(run: epochstore.Run, steps: range) -> None:
    """Commit a checkpoint of 4 KiB at each of `steps`."""
    for step in steps:
        with run.begin_checkpoint(step) as checkpoint:
            checkpoint.define("field", 512, "f8")[:] = step


def report_cost(label: str, local_pool: LocalPool, run: epochstore.Run, steps: range) -> None:
    """Print the milliseconds per checkpoint, once earlier aggregation has finished."""
    local_pool.run_command("wait")
    indexes = range(local_pool.server_count)
    print(f"{label:24}", end="", flush=True)
    before = sum(map(local_pool.read_cpu_seconds, indexes)), time.process_time(), time.monotonic()
    write_checkpoints(run, steps)
    after = sum(map(local_pool.read_cpu_seconds, indexes)), time.process_time(), time.monotonic()
    print(*(f"{(end - start) * 1000 / len(steps):12.2f}" for start, end in zip(before, after, strict=True)), flush=True)


def measure_pool(local_pool: LocalPool, container_count: int, kept_count: int, sample_count: int) -> None:
    """Measure a new pool, one with `kept_count` checkpoints in the run, and one with `container_count` other runs."""
    pool, steps = epochstore.connect(local_pool.pool_path), range(sample_count)
    print(f"{'ms per checkpoint':24}{'server CPU':>12} {'client CPU':>12} {'elapsed':>12}")
    run = pool.container("first", create=True)
    report_cost("new pool", local_pool, run, steps)
    write_checkpoints(run, range(sample_count, kept_count))
    report_cost(f"{kept_count} kept checkpoints", local_pool, run, range(kept_count, kept_count + sample_count))
    with ThreadPoolExecutor(16) as executor:
        runs = executor.map(lambda index: pool.container(f"other-{index}", create=True), range(container_count))
        list(executor.map(lambda other: write_checkpoints(other, range(1)), runs))
    report_cost(f"{container_count} other containers", local_pool, pool.container("last", create=True), steps)


def main() -> None:
    """Run the measurements on a temporary pool."""
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in [("servers", 5), ("containers", 1000), ("kept", 1000), ("samples", 100)]:
        parser.add_argument(f"--{name}", type=int, default=default)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as name, LocalPool(Path(name, "pool"), arguments.servers).run_cluster() as pool:
        measure_pool(pool, arguments.containers, arguments.kept, arguments.samples)
