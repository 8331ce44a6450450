"""A pool and client hosts that each have their own link to a router, and the timing of a job against those links."""

import argparse
import contextlib
import os
import shutil
import tempfile
import time
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

from bench.ranks.hosts import HostGroup
from bench.ranks.job import Job, build_program, start_job
from harness.pool import LocalPool, Record
from harness.routed_links import PAYLOAD_FRACTION, Host, RoutedServers, Router, start_routed_pool


def compute_link_seconds(byte_count: float, mbit_per_second: float) -> float:
    return byte_count * 8 / (mbit_per_second * 1e6 * PAYLOAD_FRACTION)


def add_limit(figures: Record, limit_seconds: float) -> Record:
    return figures | {"limit_seconds": limit_seconds, "limit_share": limit_seconds / figures["seconds"]}


def read_busy_seconds() -> float:
    """Return the mean busy time of the cores that this process may use, without the user time of niced processes."""
    names = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    rows = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
    ticks = sum(int(row[column]) for row in rows if row[0] in names for column in (1, 3, 6, 7))
    return ticks / os.sysconf("SC_CLK_TCK") / len(names)


def build_pinning_command(options: argparse.Namespace, is_server: bool) -> list[str]:
    cores = sorted(os.sched_getaffinity(0))
    chosen_cores = cores[: options.server_cores or None] if is_server else cores[options.server_cores :]
    return ["taskset", "-c", ",".join(map(str, chosen_cores))]


def measure_phases(job: Job, step: int, phases: Sequence[str], transfer_phase: str) -> Record:
    start_time, start_busy_seconds = time.monotonic(), read_busy_seconds()
    maxima = {phase: job.run_phase(phase, step).maxima for phase in phases}
    return {
        "seconds": sum(values["seconds"] for values in maxima.values()),
        "phase_seconds": {phase: values["seconds"] for phase, values in maxima.items()},
        "fastest_host_seconds": -maxima[transfer_phase]["negated_seconds"],
        "core_usage": (read_busy_seconds() - start_busy_seconds) / (time.monotonic() - start_time),
    }


def write_checkpoint(job: Job, step: int) -> Record:
    """Needs the phases "connect", and "generate" with the same step."""
    figures = measure_phases(job, step, ("begin", "attach_define", "put_flush", "commit"), "put_flush")
    job.run_phase("close")
    return figures


def read_checkpoint(job: Job, step: int) -> Record:
    """Connect, read and verify every element."""
    figures = measure_phases(job, step, ("connect", "open", "read"), "read")
    for phase in ("verify", "close"):
        job.run_phase(phase, step)
    return figures


@dataclass
class RoutedPool:
    options: argparse.Namespace
    router: Router
    servers: RoutedServers
    client_hosts: list[Host]

    def start_job(
        self, rank_count: int, hosts: Sequence[Host] = (), **overrides: int | str
    ) -> contextlib.AbstractContextManager[Job]:
        """Divide the ranks among `hosts`, by default the client hosts. `overrides` are those of `start_job`."""
        pinning = build_pinning_command(self.options, is_server=False)
        prefixes = [[*host.command_prefix, *pinning] for host in hosts or self.client_hosts]
        return start_job(self.options, HostGroup(), rank_count, prefixes, **overrides)


@contextlib.contextmanager
def start_pool(options: argparse.Namespace) -> Iterator[RoutedPool]:
    with tempfile.TemporaryDirectory(prefix="routed-", dir=options.directory) as name:
        directory = Path(name).resolve()
        options.program = build_program(directory / "rank_checkpoint")
        router, pool = Router(options.queue_kib, options.host_qdisc), LocalPool(directory / "pool", options.servers)
        pool.export_variables()
        hosts, pinning = router.add_hosts(options.servers, options.server_mbit), build_pinning_command(options, True)
        with start_routed_pool(pool, hosts, options.domains, pinning) as servers:
            try:
                yield RoutedPool(options, router, servers, router.add_hosts(options.client_links, options.client_mbit))
            finally:
                if options.log_directory:
                    options.log_directory.mkdir(parents=True, exist_ok=True)
                    for index in range(options.servers):
                        shutil.copy(servers.get_log_path(index), options.log_directory)
