"""Time puts and gets from Python and from Rust on one running pool, alternately, and print a Markdown table.

    cargo build --release -p epochstore-python --example rust_baseline
    bench/run python --pool DIR/pool.toml

Each sample is one thread of a new process. The time of puts includes the flush. Gets wait for each piece: `get`
allocates its result, and `get_into` reuses a buffer. `put_many` is one call with all pieces as separate extents. CPU
time is that of all the client's threads, and depends less on a busy host than elapsed time does. The values are
constant, so the containers have compression `none`.
"""

from __future__ import annotations

import argparse
import multiprocessing
import statistics
import subprocess
import time
import uuid
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import NamedTuple

import numpy as np

import epochstore

BASELINE_PATH = Path(__file__).resolve().parents[2] / "target/release/examples/rust_baseline"
# These two equal the constants of rust_baseline.rs.
EXTENT_STRIDE = 16
FILL_BYTE = 7


class Case(NamedTuple):
    operation: str
    piece_bytes: int
    piece_count: int


class Sample(NamedTuple):
    elapsed_seconds: float
    cpu_seconds: float


def read_clocks(start: Sample | None = None) -> Sample:
    elapsed_seconds, cpu_seconds = start or (0.0, 0.0)
    return Sample(time.perf_counter() - elapsed_seconds, time.process_time() - cpu_seconds)


CASES = [
    Case("put", 4 << 20, 128),
    Case("put_zero_copy", 4 << 20, 128),
    Case("put", 64 << 10, 4096),
    Case("put", 1 << 10, 20_000),
    Case("put_many", 1, 60_000),
    Case("get", 64 << 20, 8),
    Case("get", 4 << 20, 128),
    Case("get_into", 4 << 20, 128),
    Case("get", 64 << 10, 1000),
    Case("get", 1 << 10, 1000),
]


def time_puts(run: epochstore.Run, case: Case) -> Sample:
    operation, piece_bytes, piece_count = case
    with run.begin_checkpoint(0) as checkpoint:
        variable = checkpoint.define("v", piece_bytes * piece_count * EXTENT_STRIDE, "u1")
        data = np.full(piece_bytes * (piece_count if operation == "put_many" else 1), FILL_BYTE, "u1")
        start_clocks = read_clocks()
        if operation == "put_many":
            variable.put_many(np.arange(piece_count) * piece_bytes * EXTENT_STRIDE, piece_bytes, data)
        else:
            for start in range(0, piece_bytes * piece_count, piece_bytes):
                variable.put(slice(start, start + piece_bytes), data, zero_copy=operation == "put_zero_copy")
        checkpoint.flush()
        return read_clocks(start_clocks)


def time_gets(run: epochstore.Run, case: Case) -> Sample:
    operation, piece_bytes, piece_count = case
    with run.open_checkpoint() as checkpoint:
        variable, buffer = checkpoint["v"], np.ones(piece_bytes, "u1")
        start_clocks = read_clocks()
        for start in range(0, piece_bytes * piece_count, piece_bytes):
            if operation == "get":
                buffer = variable[start : start + piece_bytes]
            else:
                variable.get_into(slice(start, start + piece_bytes), buffer)
        sample = read_clocks(start_clocks)
    assert (buffer == FILL_BYTE).all(), "the last piece has the wrong bytes"
    return sample


def time_python(run: epochstore.Run, case: Case) -> Sample:
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as process:
        return process.submit(time_puts if case.operation.startswith("put") else time_gets, run, case).result()


def time_rust(run: epochstore.Run, case: Case) -> Sample:
    output = subprocess.check_output([str(BASELINE_PATH), run.pool.path, run.name, *map(str, case)])
    return Sample(*map(float, output.split()))


def measure_case(pool: epochstore.Pool, case: Case, repeat_count: int) -> tuple[list[Sample], list[Sample]]:
    """Return the samples of Rust and of Python. The one that runs first changes with every repetition."""
    samples: dict[object, list[Sample]] = {time_rust: [], time_python: []}
    for index in range(repeat_count):
        run = pool.container(f"compare-python-{uuid.uuid4().hex}", create=True, compression="none")
        try:
            if case.operation.startswith("get"):
                time_puts(run, case._replace(operation="put"))
            for time_case in (time_rust, time_python)[:: -1 if index % 2 else 1]:
                samples[time_case].append(time_case(run, case))
        finally:
            pool.delete_container(run.name)
    return samples[time_rust], samples[time_python]


def format_milliseconds(samples: Sequence[float]) -> str:
    return f"{statistics.median(samples) * 1000:.0f} ({min(samples) * 1000:.0f}-{max(samples) * 1000:.0f})"


def format_comparison(rust: Sequence[float], python: Sequence[float]) -> str:
    """Return the median and the range of both, and Python's rate as a share of Rust's."""
    ratio = statistics.median(rust) / statistics.median(python)
    return f"{format_milliseconds(rust)} | {format_milliseconds(python)} | {ratio:.0%}"


def main() -> None:
    parser = argparse.ArgumentParser(description="Compare the Python binding with the Rust client.")
    parser.add_argument("--pool", help="the pool file (default: $EPOCHSTORE_POOL)")
    parser.add_argument("--repeats", type=int, default=5)
    parser.add_argument("--operation", action="append", choices=sorted({case.operation for case in CASES}))
    arguments = parser.parse_args()
    pool = epochstore.connect(arguments.pool)
    print("| operation | pieces x bytes | Rust ms | Python ms | ratio | Rust CPU ms | Python CPU ms | ratio |")
    print("|---" * 8 + "|")
    for case in CASES:
        if case.operation in (arguments.operation or [case.operation]):
            rust, python = measure_case(pool, case, arguments.repeats)
            columns = map(format_comparison, zip(*rust, strict=True), zip(*python, strict=True))
            print(f"| {case.operation} | {case.piece_count} x {case.piece_bytes} | {' | '.join(columns)} |", flush=True)
