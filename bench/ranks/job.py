"""Builds the program in ranks/, and runs one job's rank processes through phases on every host."""

from __future__ import annotations

import argparse
import contextlib
import json
import select
import subprocess
from collections.abc import Iterator
from pathlib import Path

from ranks_hosts import HostGroup, Report
from suite_systems import BENCH_DIRECTORY, run_command


def query_library_variable(name: str) -> str:
    return run_command(["pkg-config", f"--variable={name}", "epochstore"]).strip()


def list_library_flags() -> list[str]:
    """Return the flags that compile and link against the library that pkg-config finds."""
    flags = run_command(["pkg-config", "--cflags", "--libs", "epochstore"]).split()
    return [*flags, f"-Wl,-rpath,{query_library_variable('libdir')}"]


def build_program(path: Path, source_pattern: str = "ranks/*.c", *extra_flags: str) -> Path:
    flags = [*list_library_flags(), "-O2", "-Wall", "-Wextra", "-Werror", "-pthread", "-lm", *extra_flags]
    run_command(["cc", *sorted(BENCH_DIRECTORY.glob(source_pattern)), *flags, "-o", path])
    return path


class Job:
    """Every host calls the same methods in the same order. `process` is None on a host without ranks."""

    def __init__(self, hosts: HostGroup, process: subprocess.Popen[str] | None, timeout_seconds: float) -> None:
        self.hosts = hosts
        self.process = process
        self.timeout_seconds = timeout_seconds
        self.handle = ""
        self.phase = ""

    def start_phase(self, phase: str, step: int) -> None:
        self.phase = phase
        if self.process:
            print(phase, step, self.handle, file=self.process.stdin, flush=True)

    def finish_phase(self) -> Report:
        """Wait for the ranks of all hosts."""
        report = Report()
        if self.process and self.process.stdout:
            poller = select.poll()
            poller.register(self.process.stdout, select.POLLIN)
            if not poller.poll(1000 * self.timeout_seconds):
                raise RuntimeError(f"the phase {self.phase} did not end within {self.timeout_seconds} s")
            if not (line := self.process.stdout.readline()):
                raise RuntimeError(f"a rank failed in the phase {self.phase}")
            report = Report(**json.loads(line))
        report = self.hosts.reduce_reports(report)
        self.handle = report.handle
        return report

    def run_phase(self, phase: str, step: int = 0) -> Report:
        self.start_phase(phase, step)
        return self.finish_phase()


@contextlib.contextmanager
def start_job(options: argparse.Namespace, hosts: HostGroup, rank_count: int, **overrides: int) -> Iterator[Job]:
    """Start this host's share of `rank_count` ranks. `overrides` replace arguments of the program."""
    host_count = options.client_hosts or options.hosts
    first_rank, end_rank = (
        min(rank_count, -(-rank_count * index // host_count)) for index in (hosts.index, hosts.index + 1)
    )
    arguments = {
        "container": options.container,
        "workload": options.workload,
        "writer_count": options.ranks,
        "rank_count": rank_count,
        "first_rank": first_rank,
        "process_count": end_rank - first_rank,
        "piece_bytes": options.piece_bytes,
        "record_bytes": options.record_bytes,
        "variable_count": options.variables,
        "attribute_count": options.attributes,
        "keep_count": 0,
        "is_root_defining": int(options.root_defines),
        "fields_path": options.fields_path,
        "host_link_count": options.host_links,
        "is_zero_copy": int(options.zero_copy),
    } | overrides
    with contextlib.ExitStack() as stack:
        process = None
        if end_rank > first_rank:
            command = [options.program, *(f"{name}={value}" for name, value in arguments.items())]
            process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
            stack.enter_context(process)
            stack.callback(process.kill)
        job = Job(hosts, process, options.timeout)
        # The first phase ends when every host has forked its ranks and allocated their payloads.
        job.run_phase("idle")
        yield job
        job.run_phase("disconnect")
        if process:
            process.communicate(timeout=options.timeout)
