"""Builds the program in ranks/, and runs one job's rank processes through phases on every host."""

from __future__ import annotations

import argparse
import contextlib
import itertools
import json
import select
import subprocess
import time
from collections.abc import Iterator, Sequence
from pathlib import Path

from bench.ranks.hosts import HostGroup, PhaseError, Report
from bench.results import BENCH_DIRECTORY
from harness.compilers import get_link_flags
from harness.processes import run_command

WORKLOADS = ["blocks", "records", "particles", "mixed", "scattered", "staggered", "columns"]


def add_job_options(parser: argparse.ArgumentParser) -> None:
    """Add the options that `start_job` reads."""
    add = parser.add_argument_group("job").add_argument
    add("--workload", choices=WORKLOADS, default="blocks")
    add("--ranks", type=int, default=64)
    add("--variables", type=int, default=40)
    add("--piece-bytes", type=int, default=64000, help="mean size of one rank's part of one variable")
    add("--record-bytes", type=int, default=4000, help="size of one interleaved record")
    add("--attributes", type=int, default=0, help="attributes per variable, set by each rank that defines it")
    add("--root-defines", action="store_true", help="only rank 0 defines the variables")
    add("--zero-copy", action="store_true", help="put with EPOCHSTORE_ZERO_COPY")
    add("--restart-ranks", type=int, help="ranks of the restart, or 0 for no restart (default: --ranks)")
    add("--container", default="rank-checkpoint")
    add("--timeout", type=int, default=600, help="seconds for one phase")
    parser.set_defaults(fields_path="", host_links=0, hosts=1, client_hosts=None)


def build_program(path: Path, source_pattern: str = "ranks/*.c", *extra_flags: str) -> Path:
    flags = [*get_link_flags(), "-O2", "-Wall", "-Wextra", "-Werror", "-pthread", "-lm", *extra_flags]
    run_command("cc", *sorted(BENCH_DIRECTORY.glob(source_pattern)), *flags, "-o", path)
    return path


class Job:
    """Every host calls the same methods in the same order. Each of `processes` forks some of this host's ranks."""

    def __init__(self, hosts: HostGroup, processes: list[subprocess.Popen[str]], timeout_seconds: float) -> None:
        self.hosts = hosts
        self.processes = processes
        self.timeout_seconds = timeout_seconds
        self.handle = ""
        self.phase = ""
        # When each of this host's ranks finished the latest phase, by `time.monotonic`.
        self.rank_end_times: list[float] = []
        # The first phase ends when every host has forked its ranks and allocated their payloads.
        self.byte_count = self.run_phase("idle").sums["bytes"]

    def start_phase(self, phase: str, step: int) -> None:
        self.phase, self.rank_end_times = phase, []
        for process in self.processes:
            print(phase, step, self.handle, file=process.stdin, flush=True)

    def receive_report(self, process: subprocess.Popen[str], deadline: float) -> Report:
        assert process.stdout
        poller = select.poll()
        poller.register(process.stdout, select.POLLIN)
        if not poller.poll(1000 * max(0, deadline - time.monotonic())):
            return Report(errors=[f"the phase {self.phase} did not end within {self.timeout_seconds} s"])
        if not (line := process.stdout.readline()):
            return Report(errors=[f"a rank failed in the phase {self.phase}"])
        fields = json.loads(line)
        self.rank_end_times += fields.pop("end_times")
        report = Report(**fields)
        # Its maximum gives the fastest process.
        report.maxima["negated_seconds"] = -report.maxima["seconds"]
        return report

    def finish_phase(self) -> Report:
        """Wait for the ranks of all hosts."""
        deadline = time.monotonic() + self.timeout_seconds
        report, *other_reports = [self.receive_report(process, deadline) for process in self.processes] or [Report()]
        for other_report in other_reports:
            report.merge_report(other_report)
        report.errors = [f"{error} on host {self.hosts.index}" for error in report.errors[:1]]
        report = self.hosts.reduce_reports(report)
        if report.errors:
            raise PhaseError("; ".join(report.errors))
        self.handle = report.handle
        return report

    def run_phase(self, phase: str, step: int = 0) -> Report:
        self.start_phase(phase, step)
        return self.finish_phase()


@contextlib.contextmanager
def start_job(
    options: argparse.Namespace,
    hosts: HostGroup,
    rank_count: int,
    command_prefixes: Sequence[Sequence[str]] = ((),),
    **overrides: int | str,
) -> Iterator[Job]:
    """Start this host's share of `rank_count` ranks, in equal parts under each of `command_prefixes`.

    `overrides` replace arguments of the program.
    """
    host_count = options.client_hosts or options.hosts
    first_rank, end_rank = (
        min(rank_count, -(-rank_count * index // host_count)) for index in (hosts.index, hosts.index + 1)
    )
    arguments = {
        "container": options.container,
        "workload": options.workload,
        "writer_count": options.ranks,
        "rank_count": rank_count,
        "piece_bytes": options.piece_bytes,
        "record_bytes": options.record_bytes,
        "variable_count": options.variables,
        "attribute_count": options.attributes,
        "keep_count": 0,
        "is_root_defining": int(options.root_defines),
        "fields_path": options.fields_path,
        # Ranks in a routed host's namespace already have its address.
        "host_link_count": 0 if any(command_prefixes) else options.host_links,
        "is_zero_copy": int(options.zero_copy),
        "is_zipf": 0,
    } | overrides
    with contextlib.ExitStack() as stack:
        processes, part_count = [], len(command_prefixes)
        bounds = [first_rank + (end_rank - first_rank) * index // part_count for index in range(part_count + 1)]
        for prefix, (start, end) in zip(command_prefixes, itertools.pairwise(bounds), strict=True):
            if end > start:
                arguments |= {"first_rank": start, "process_count": end - start}
                command = [*prefix, options.program, *(f"{name}={value}" for name, value in arguments.items())]
                process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
                processes.append(stack.enter_context(process))
                stack.callback(process.kill)
        job = Job(hosts, processes, options.timeout)
        yield job
        job.run_phase("disconnect")
        for process in processes:
            process.communicate(timeout=options.timeout)
