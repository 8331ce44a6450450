"""Runs one replay on epochstore or Ceph. Each run deletes its data."""

from __future__ import annotations

import argparse
import contextlib
import json
import os
import shlex
import shutil
import sys
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from bench.replay.cases import Case
from bench.results import BENCH_DIRECTORY, GIBIBYTE
from harness.pool import LocalPool
from harness.processes import run_command

PINNED_CLIENT_CORE_COUNT = 12

# The numeric fields of one phase, under the names of `epochstore bench replay --json`.
Phase = dict[str, float]


def choose_cores(case: Case) -> tuple[list[int], list[int]]:
    """Return the cores of the servers and of the clients."""
    cores = sorted(os.sched_getaffinity(0))
    if case.server_core_count is None:
        return cores, cores
    return cores[: case.server_core_count], cores[-PINNED_CLIENT_CORE_COUNT:]


@contextlib.contextmanager
def pin_new_processes(cores: list[int]) -> Iterator[None]:
    original_cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, cores)
    try:
        yield
    finally:
        os.sched_setaffinity(0, original_cores)


def write_trace(case: Case, path: Path) -> None:
    arguments = [case.trace_generator, *shlex.split(case.trace_arguments)]
    path.write_text(run_command(sys.executable, BENCH_DIRECTORY / "run", *arguments))


@dataclass(frozen=True)
class Epochstore:
    """A binary with its settings."""

    label: str
    binary: Path
    cluster_arguments: list[str]
    container_arguments: list[str]
    replay_arguments: list[str]

    @classmethod
    def parse(cls, text: str, default_binary: Path) -> Epochstore:
        """Parse `LABEL [--binary PATH] [--groups N] [--replicate-below SIZE] [flags of bench replay]`."""
        parser = argparse.ArgumentParser(prog="--variant", allow_abbrev=False)
        parser.add_argument("label")
        parser.add_argument("--binary", type=Path, default=default_binary)
        parser.add_argument("--groups")
        parser.add_argument("--replicate-below")
        known, replay_arguments = parser.parse_known_args(shlex.split(text))
        cluster_arguments = ["--groups", known.groups] if known.groups else []
        container_arguments = ["--replicate-below", known.replicate_below] if known.replicate_below else []
        return cls(known.label, known.binary.resolve(), cluster_arguments, container_arguments, replay_arguments)

    def replay_trace(self, case: Case, trace_path: Path, directory: Path) -> list[Phase]:
        """Replay on a new pool. A failed operation or a wrong byte raises HarnessError."""
        pool = LocalPool(directory / "epochstore", case.server_count, self.binary)
        create = ["container", "create", "bench", *shlex.split(case.container_arguments), *self.container_arguments]
        replay = ["bench", "replay", trace_path, "--json", *shlex.split(case.replay_arguments), *self.replay_arguments]
        server_cores, client_cores = choose_cores(case)
        with (
            pin_new_processes(server_cores),
            pool.run_cluster(*shlex.split(case.cluster_arguments), *self.cluster_arguments),
            pin_new_processes(client_cores),
        ):
            pool.run_command(*create)
            report = json.loads(pool.run_command(*replay).stdout)
        return [
            {name: value for name, value in phase.items() if isinstance(value, int | float)}
            | {f"{operation}_p99_ms": phase[f"{operation}_latency_ms"]["p99"] for operation in ("write", "read")}
            for phase in report["phases"]
        ]


class Ceph:
    """A loopback Ceph cluster with the defaults of ceph_cluster.sh."""

    label = "ceph"

    def replay_trace(self, case: Case, trace_path: Path, directory: Path) -> list[Phase]:
        del case
        replayer, cluster_directory = directory / "ceph_replay", directory / "ceph"
        run_command("cc", "-O2", "-pthread", BENCH_DIRECTORY / "replay/ceph_replay.c", "-lrados", "-o", replayer)
        try:
            run_command(BENCH_DIRECTORY / "replay/ceph_cluster.sh", "start", cluster_directory)
            output = run_command(replayer, cluster_directory / "ceph.conf", trace_path)
        finally:
            run_command(BENCH_DIRECTORY / "replay/ceph_cluster.sh", "stop", cluster_directory)
            shutil.rmtree(cluster_directory, ignore_errors=True)
        return [parse_ceph_phase(line) for line in output.splitlines() if line.startswith("phase=")]


def parse_ceph_phase(line: str) -> Phase:
    fields = {name: float(value) for name, value in (field.split("=") for field in line.split())}
    phase = {}
    for operation in ("write", "read"):
        phase[f"{operation}_bytes"] = fields.get(f"{operation}_gib", 0) * GIBIBYTE
        phase[f"{operation}_seconds"] = fields["seconds"]
        phase[f"{operation}_p99_ms"] = fields.get(f"{operation}_p99_s", 0) * 1000
    return phase
