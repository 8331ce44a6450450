"""Measure a local pool's start, snapshot time, one checkpoint, its rebuild, and then the idle cost."""

from __future__ import annotations

import argparse
import statistics
import sys
import tempfile
import time
from pathlib import Path

from bench.pool.measured_pool import MeasuredPool, start_measured_pool
from bench.results import BENCH_DIRECTORY, GIBIBYTE, MEBIBYTE, print_record
from harness.processes import run_command

# Servers release their buffers within this time after their last work.
SETTLE_SECONDS = 12
IDLE_SAMPLE_SECONDS = 3
SNAPSHOT_COUNT = 9
REBUILD_POLL_SECONDS = 0.03
REBUILD_TIMEOUT_SECONDS = 600


def measure_idle_cost(pool: MeasuredPool) -> None:
    time.sleep(SETTLE_SECONDS)
    indexes = pool.select_running_servers(range(pool.server_count))
    starts = [(index, pool.read_cpu_seconds(index), time.monotonic()) for index in indexes]
    time.sleep(IDLE_SAMPLE_SECONDS)
    cpu_percents = [
        100 * (pool.read_cpu_seconds(index) - cpu_seconds) / (time.monotonic() - start_time)
        for index, cpu_seconds, start_time in starts
    ]
    anonymous_mibs = [pool.read_resident_bytes(index) / MEBIBYTE for index in indexes]
    print_record(
        "idle",
        cpu_percent=statistics.median(cpu_percents),
        cpu_percent_max=max(cpu_percents),
        anonymous_mib=statistics.median(anonymous_mibs),
        anonymous_mib_max=max(anonymous_mibs),
    )


def measure_snapshots(pool: MeasuredPool) -> None:
    phases = pool.replay_rows(f"{index},0,snapshot,0,0,0,idle-{index}\n" for index in range(SNAPSHOT_COUNT))
    durations = [1000 * phase["snapshot_seconds"] for phase in phases]
    print_record("snapshot", ms=statistics.median(durations), ms_min=min(durations), ms_max=max(durations))


def write_checkpoint(pool: MeasuredPool, checkpoint_size: str) -> None:
    rows = run_command(
        sys.executable, BENCH_DIRECTORY / "run", "trace", "--checkpoints", 1, "--bytes", checkpoint_size
    ).splitlines(keepends=True)
    map_version = pool.get_status()["map_version"]
    (phase,) = pool.replay_rows(row for row in rows if row.startswith("0,"))
    print_record(
        "checkpoint",
        seconds=phase["write_seconds"],
        snapshot_ms=1000 * phase["snapshot_seconds"],
        sync_count=phase["sync_count"],
        map_change_count=pool.get_status()["map_version"] - map_version,
    )


def measure_rebuild(pool: MeasuredPool) -> None:
    """Kill a server, and time its rebuild from the end of the grace period, which is when the first read is seen."""
    pool.kill_running_servers([pool.server_count // 2])
    start_time = kill_time = time.monotonic()
    before = status = pool.get_status()
    while status["rebuilt_stripe_count"] == 0 or status["degraded_stripe_count"] > 0:
        if time.monotonic() - kill_time > REBUILD_TIMEOUT_SECONDS:
            raise RuntimeError(f"the rebuild did not end within {REBUILD_TIMEOUT_SECONDS} s")
        if status["device_read_bytes"] == before["device_read_bytes"]:
            before, start_time = status, time.monotonic()
        time.sleep(REBUILD_POLL_SECONDS)
        status = pool.get_status()
    sizes = {
        f"{name}_gib": (status[f"device_{name}_bytes"] - before[f"device_{name}_bytes"]) / GIBIBYTE
        for name in ("read", "write")
    }
    sync_count = status["sync_count"] - before["sync_count"]
    print_record("rebuild", seconds=time.monotonic() - start_time, sync_count=sync_count, **sizes)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    target_directory = BENCH_DIRECTORY.parent / "target"
    parser.add_argument("--servers", type=int, default=36)
    parser.add_argument("--bytes", default="8GiB", help="size of the checkpoint (default: 8GiB)")
    parser.add_argument("--binary", type=Path, default=target_directory / "release/epochstore")
    parser.add_argument("--data-directory", type=Path, default=target_directory, help="a directory on the disk to test")
    parser.add_argument("--skip-idle", action="store_true", help="do not measure the idle cost")
    parser.add_argument("--skip-rebuild", action="store_true", help="do not measure the rebuild")
    args = parser.parse_args()
    args.data_directory.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(prefix="pool-", dir=args.data_directory.resolve()) as directory:
        start_time = time.monotonic()
        with start_measured_pool(args.binary.resolve(), Path(directory), args.servers) as pool:
            seconds = time.monotonic() - start_time
            print_record("start", seconds=seconds, server_disk_mib=pool.sum_file_bytes() / MEBIBYTE / args.servers)
            measure_snapshots(pool)
            write_checkpoint(pool, args.bytes)
            if not args.skip_rebuild:
                measure_rebuild(pool)
            if not args.skip_idle:
                measure_idle_cost(pool)
