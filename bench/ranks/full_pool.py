"""Compare the main job on pools whose servers each hold the index of one, or of many, full-size checkpoints.

Takes the options of `bench/run ranks`, and prints one JSON line per checkpoint and per comparison.
"""

from __future__ import annotations

import argparse
import collections
import statistics
import subprocess
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from bench.pool.measured_pool import MeasuredPool, start_measured_pool
from bench.ranks.command import build_parser, measure_checkpoint
from bench.ranks.hosts import HostGroup
from bench.ranks.job import Job, build_program, start_job
from bench.ranks.servers import Servers
from bench.results import print_record
from harness.pool import Record

# A sixth of 256 GB, which is a production server's default.
INDEX_MEMORY = "40GiB"
FIGURE_NAMES = ["seconds", "server_cpu_seconds", "device_bytes_per_byte", "busiest_bytes_over_median"]
# How long a killed server stays down before its new process starts.
DOWN_SECONDS = 12


def parse_options() -> argparse.Namespace:
    parser = build_parser()
    parser.description = __doc__
    add = parser.add_argument_group("the full pool").add_argument
    add("--tool", type=Path, required=True, help="the executable of the example full_pool")
    add("--retained", type=int, nargs="+", default=[1, 100], help="the count of checkpoints in each pool, in turn")
    add("--cache", type=Path, help="a directory that keeps the built indexes for further runs")
    add("--rounds", type=int, default=3, help="how often each pool runs each case")
    parser.set_defaults(servers=20, ranks=125, variables=32, piece_bytes=1061208, keep=1, idle_seconds=0)
    return parser.parse_args()


def wait_for_recovery(pool: MeasuredPool, index: int, log_offset: int) -> None:
    """Wait until the server has loaded its indexes, and is about to register."""
    while b"listening" not in (pool.get_server_directory(index) / "log").read_bytes()[log_offset:]:
        time.sleep(0.01)


def prepare_cases(options: argparse.Namespace, pool: MeasuredPool, victim: int, snapshot: str | None) -> Iterator[str]:
    """Yield the name of each case when its checkpoint is to begin."""
    yield "healthy"
    if snapshot:
        pool.run_command("snapshot", "delete", options.container, snapshot)
    yield "deleting"
    yield "lost"
    time.sleep(DOWN_SECONDS)
    log_offset, start_time = (pool.get_server_directory(victim) / "log").stat().st_size, time.monotonic()
    with ThreadPoolExecutor(1) as executor:
        start = executor.submit(pool.start_servers, "--timeout", options.timeout)
        wait_for_recovery(pool, victim, log_offset)
        print_record("recovery", seconds=time.monotonic() - start_time, cpu_seconds=pool.read_cpu_seconds(victim))
        yield "returning"
        start.result()


def read_longest_wait(probe: subprocess.Popen[str]) -> float:
    assert probe.stdout
    print(file=probe.stdin, flush=True)
    return float(probe.stdout.readline())


def run_rounds(
    options: argparse.Namespace, pool: MeasuredPool, servers: Servers, writers: Job, retained_count: int
) -> Iterator[tuple[str, float]]:
    """Yield the case and the seconds of each checkpoint. The first, which opens the connections, does not count."""
    step = 1
    measure_checkpoint(options, servers, writers, step, {})
    command = [options.tool, "probe", pool.pool_path]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as probe:
        for round_index in range(options.rounds):
            # Real checkpoints are 15 minutes apart, so this work of the previous round would have ended.
            while pool.get_status()["unverified_holder_count"]:
                time.sleep(1)
            snapshot = f"retained-{round_index}" if round_index < retained_count else None
            for case in prepare_cases(options, pool, servers.victim_index, snapshot):
                step += 1
                overrides = {"checkpoints": step, "kill_at": 0.4 if case == "lost" else None}
                earlier_wait = read_longest_wait(probe)
                figures: Record = {}
                measure_checkpoint(argparse.Namespace(**vars(options) | overrides), servers, writers, step, figures)
                selected = {name: figures[name] for name in FIGURE_NAMES} | figures["phase_seconds"]
                waits = {"longest_wait_before": earlier_wait, "longest_wait": read_longest_wait(probe)}
                print_record(case, retained=retained_count, **selected, **waits)
                yield case, figures["seconds"]
            start_time = time.monotonic()
            while not all(server["led_group_count"] for server in servers.list_responding_servers()):
                time.sleep(0.5)
            seconds = time.monotonic() - start_time
            time.sleep(1)
            print_record("handover", retained=retained_count, seconds=seconds, longest_wait=read_longest_wait(probe))


def measure_pool(options: argparse.Namespace, directory: Path, retained_count: int) -> Iterator[tuple[str, float]]:
    # One group per server, as at full scale.
    with start_measured_pool(options.binary, directory, options.servers, "--groups", options.servers) as pool:
        pool.export_variables()
        pool.run_command("container", "create", options.container)
        arguments = [pool.directory, options.container, str(retained_count), options.cache or directory]
        subprocess.run([options.tool, "fill", *arguments], check=True)
        pool.variables["EPOCHSTORE_INDEX_MEMORY"] = INDEX_MEMORY
        if options.device_limits:
            pool.variables["EPOCHSTORE_DEVICE_LIMITS"] = options.device_limits
        print_record("start", retained=retained_count, seconds=pool.time_start("--timeout", options.timeout))
        pool.print_usage("usage", retained=retained_count)
        hosts = HostGroup()
        with start_job(options, hosts, options.ranks, keep_count=options.keep) as writers:
            writers.run_phase("connect")
            yield from run_rounds(options, pool, Servers(options, hosts, pool), writers, retained_count)
        pool.print_usage("usage", retained=retained_count)


def main() -> None:
    options, times = parse_options(), collections.defaultdict[tuple[int, str], list[float]](list)
    with tempfile.TemporaryDirectory(prefix="full-pool-", dir=options.directory) as name:
        directory = Path(name).resolve()
        options.program = build_program(directory / "rank_checkpoint")
        for retained_count in options.retained:
            for case, seconds in measure_pool(options, directory, retained_count):
                times[retained_count, case].append(seconds)
    # A pool without any data rebuilds a lost server after 5 s and is then slower, so the default has one checkpoint.
    baseline = min(options.retained)
    for (retained_count, case), samples in times.items():
        if retained_count != baseline:
            ratio = statistics.median(samples) / statistics.median(times[baseline, case])
            print_record("ratio", case=case, retained=retained_count, median_over_baseline=ratio)
