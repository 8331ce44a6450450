#!/usr/bin/env python3
"""Measure the rebuild rate of a local pool under each client load. Needs the `epochstore` Python package."""

from __future__ import annotations

import argparse
import random
import statistics
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import epochstore
from soak_pool import MEBIBYTE, LocalPool, Record, print_record, start_pool

LOADS = ["idle", "reads", "critical-reads", "writes"]
SERVER_COUNT = 24
DATA_BYTES = 1024 * MEBIBYTE
WRITE_BYTES = 8 * MEBIBYTE
WRITER_COUNT = 32
# One read is 128 KiB in scattered ranges, as for a time series.
RANGE_BYTES = 8 << 10
READ_RANGE_COUNT = 16
READS_PER_SECOND = 7
# Writers start shortly before the end of the grace period of 5 s.
WRITE_DELAY_SECONDS = 4.6
POLL_SECONDS = 0.03
TIMEOUT_SECONDS = 300


def write_data(array: epochstore.ByteArray, start_offset: int, byte_count: int) -> Record:
    data, start_time = random.Random(0).randbytes(WRITE_BYTES), time.monotonic()
    offsets = range(start_offset, start_offset + byte_count, WRITE_BYTES)
    with ThreadPoolExecutor(WRITER_COUNT) as executor:
        list(executor.map(lambda offset: array.write(offset, data), offsets))
    return {"write_mib_per_second": byte_count / MEBIBYTE / (time.monotonic() - start_time)}


def read_periodically(array: epochstore.ByteArray, is_finished: threading.Event) -> Record:
    generator = random.Random(0)
    durations: list[float] = []
    while not durations or not is_finished.wait(max(0, 1 / READS_PER_SECOND - durations[-1])):
        start_time = time.monotonic()
        offsets = [generator.randrange(0, DATA_BYTES, RANGE_BYTES) for _ in range(READ_RANGE_COUNT)]
        with ThreadPoolExecutor(READ_RANGE_COUNT) as executor:
            list(executor.map(lambda offset: array.read(offset, RANGE_BYTES), offsets))
        durations.append(time.monotonic() - start_time)
    return {"read_ms": 1000 * statistics.median(durations), "read_ms_max": 1000 * max(durations)}


def measure_rebuild(pool: LocalPool, array: epochstore.ByteArray, load: str) -> None:
    """Time a rebuild from its first device reads until one more failure is tolerated, or until the writers end."""
    status, deadline = pool.get_status(), time.monotonic() + TIMEOUT_SECONDS

    def poll_status() -> Record:
        if time.monotonic() > deadline:
            raise TimeoutError(f"the rebuild under load={load} did not end within {TIMEOUT_SECONDS} s")
        time.sleep(POLL_SECONDS)
        return pool.get_status()

    is_critical = load == "critical-reads"
    candidates = sorted(set(range(SERVER_COUNT)) - {*status["down_servers"], *status["service_voters"]})
    is_finished = threading.Event()
    with ThreadPoolExecutor(1) as executor:
        try:
            client = executor.submit(read_periodically, array, is_finished) if load.endswith("reads") else None
            pool.kill_servers(candidates[: 2 if is_critical else 1])
            start_time = time.monotonic()
            before = status = pool.get_status()
            if load == "writes":
                time.sleep(max(0, start_time + WRITE_DELAY_SECONDS - time.monotonic()))
                client = executor.submit(write_data, array, DATA_BYTES, DATA_BYTES)
            while status["device_read_bytes"] - before["device_read_bytes"] < 8 * MEBIBYTE:
                before, start_time = status, time.monotonic()
                status = poll_status()
            while status["tolerated_failure_count"] < (1 if is_critical else 2) and not (client and client.done()):
                status = poll_status()
            seconds = time.monotonic() - start_time
        finally:
            is_finished.set()
    rates = {
        f"device_{name}_mib_per_second": (status[f"device_{name}_bytes"] - before[f"device_{name}_bytes"])
        / MEBIBYTE
        / seconds
        for name in ("read", "write")
    }
    print_record(load, seconds=seconds, **rates, **(client.result() if client else {}))
    pool.wait_until_settled()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=Path("target/release/epochstore"))
    parser.add_argument("--directory", type=Path, default=Path("target/rebuild"), help="an unused directory")
    parser.add_argument("--loads", nargs="+", choices=LOADS, default=LOADS, help="each kills one or two more servers")
    args = parser.parse_args()
    with start_pool(args.binary.resolve(), args.directory.resolve(), "--servers", SERVER_COUNT) as pool:
        container = epochstore.connect(pool.environment["EPOCHSTORE_POOL"]).container("rebuild", create=True)
        array = container.open_array("data", create=True)
        print_record("healthy", **write_data(array, 0, DATA_BYTES))
        pool.wait_until_settled()
        for load in args.loads:
            measure_rebuild(pool, array, load)


if __name__ == "__main__":
    main()
