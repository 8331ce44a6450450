"""A temporary local pool, in which the programs of models/ are built and measured."""

from __future__ import annotations

import argparse
import contextlib
import json
import os
import tempfile
from collections.abc import Iterator
from pathlib import Path
from unittest.mock import patch

from bench.ranks.hosts import HostGroup
from bench.ranks.job import build_program
from bench.ranks.servers import Servers, subtract_counters
from harness.pool import LocalPool, Record
from harness.processes import run_command


def add_pool_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--servers", type=int, default=64)
    parser.add_argument("--binary", type=Path, default=Path("epochstore"))
    parser.add_argument("--directory", type=Path, help="a directory on the disk to measure")
    parser.set_defaults(hosts=1, pid_files=[], restart_command=None, timeout=600)


class ModelPool:
    def __init__(self, servers: Servers, directory: Path) -> None:
        self.servers = servers
        self.directory = directory

    def build_program(self, name: str) -> Path:
        path = self.directory / name
        return path if path.exists() else build_program(path, f"models/{name}.c", "-Wno-missing-field-initializers")

    def measure_command(self, *arguments: object) -> Record:
        """Return the command's JSON output, with the sums of the servers' counters during its run."""
        before = self.servers.read_counters() | self.servers.read_cpu_seconds()
        figures: Record = json.loads(run_command(*arguments))
        after = self.servers.read_cpu_seconds() | self.servers.read_counters()
        sums = {name: sum(subtract_counters(before, after, name)) for name in after}
        sums["server_cpu_seconds"] = sums.pop("cpu_seconds")
        return figures | {name: value for name, value in sums.items() if name not in figures}


@contextlib.contextmanager
def start_model_pool(options: argparse.Namespace) -> Iterator[ModelPool]:
    with tempfile.TemporaryDirectory(prefix="models-", dir=options.directory) as name:
        directory = Path(name).resolve()
        with (
            LocalPool(directory / "pool", options.servers, options.binary).run_cluster() as pool,
            patch.dict(os.environ, pool.variables),
        ):
            yield ModelPool(Servers(options, HostGroup(), pool), directory)
