"""Runs one replay on epochstore or Ceph, or one measurement of the disk. Each run deletes its data."""

from __future__ import annotations

import argparse
import json
import os
import shlex
import shutil
import subprocess
import sys
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

from suite_cases import Case

BENCH_DIRECTORY = Path(__file__).resolve().parent
GIBIBYTE = 1 << 30
PINNED_CLIENT_CORE_COUNT = 12

# The numeric fields of one phase, under the names of `epochstore bench replay --json`.
Phase = dict[str, float]


def run_command(arguments: Sequence[str | Path], environment: dict[str, str] | None = None) -> str:
    """Return the command's stdout. Its stderr is shown only if it fails."""
    result = subprocess.run(
        arguments, capture_output=True, text=True, env=os.environ | (environment or {}), check=False
    )
    if result.returncode:
        raise RuntimeError(f"{shlex.join(map(str, arguments))} exited with {result.returncode}: {result.stderr[-600:]}")
    return result.stdout


def build_pinning_commands(case: Case) -> tuple[list[str], list[str]]:
    """Return the command prefixes of the servers and of the clients."""
    if case.server_core_count is None:
        return [], []
    cores = [str(core) for core in sorted(os.sched_getaffinity(0))]
    server_cores, client_cores = cores[: case.server_core_count], cores[-PINNED_CLIENT_CORE_COUNT:]
    return ["taskset", "-c", ",".join(server_cores)], ["taskset", "-c", ",".join(client_cores)]


def write_trace(case: Case, path: Path) -> None:
    generator = BENCH_DIRECTORY / case.trace_generator
    path.write_text(run_command([sys.executable, generator, *shlex.split(case.trace_arguments)]))


def measure_disk(directory: Path) -> dict[str, float]:
    bandwidths: dict[str, float] = json.loads(run_command([BENCH_DIRECTORY / "disk_limit.sh", directory]))
    return bandwidths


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
        """Replay on a new pool. A failed operation or a wrong byte raises RuntimeError."""
        cluster_directory = directory / "epochstore"
        environment = {"EPOCHSTORE_POOL": str(cluster_directory / "pool.toml")}
        start = ["cluster", "start", "--dir", str(cluster_directory), *shlex.split(case.cluster_arguments)]
        create = ["container", "create", "bench", *shlex.split(case.container_arguments)]
        replay = ["bench", "replay", str(trace_path), "--json", *shlex.split(case.replay_arguments)]
        pin_servers, pin_clients = build_pinning_commands(case)
        try:
            run_command([*pin_servers, self.binary, *start, *self.cluster_arguments])
            run_command([self.binary, *create, *self.container_arguments], environment)
            report = json.loads(run_command([*pin_clients, self.binary, *replay, *self.replay_arguments], environment))
        finally:
            if cluster_directory.exists():
                run_command([self.binary, "cluster", "stop", "--dir", cluster_directory])
                shutil.rmtree(cluster_directory)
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
        run_command(["cc", "-O2", "-pthread", BENCH_DIRECTORY / "ceph_replay.c", "-lrados", "-o", replayer])
        try:
            run_command([BENCH_DIRECTORY / "ceph_cluster.sh", "start", cluster_directory])
            output = run_command([replayer, cluster_directory / "ceph.conf", trace_path])
        finally:
            run_command([BENCH_DIRECTORY / "ceph_cluster.sh", "stop", cluster_directory])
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
