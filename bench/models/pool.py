"""A temporary local pool, in which the programs of models/ are built and measured."""

from __future__ import annotations

import argparse
import contextlib
import json
import os
import signal
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path
from unittest.mock import patch

from ranks_hosts import HostGroup
from ranks_job import build_program
from ranks_servers import Servers, subtract_counters
from soak_pool import Record, start_pool
from suite_systems import run_command


def add_pool_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--servers", type=int, default=64)
    parser.add_argument("--binary", type=Path, default=Path("epochstore"))
    parser.add_argument("--directory", type=Path, help="a directory on the disk to measure")
    parser.set_defaults(hosts=1, pid_files=[], restart_command=None, timeout=600)


def print_result(result: Record) -> None:
    result = result | {"load_average": os.getloadavg()[0]}
    print(json.dumps(json.loads(json.dumps(result), parse_float=lambda text: round(float(text), 4))), flush=True)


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
        figures: Record = json.loads(run_command(list(map(str, arguments))))
        after = self.servers.read_cpu_seconds() | self.servers.read_counters()
        sums = {name: sum(subtract_counters(before, after, name)) for name in after}
        sums["server_cpu_seconds"] = sums.pop("cpu_seconds")
        return figures | {name: value for name, value in sums.items() if name not in figures}


@contextlib.contextmanager
def start_model_pool(options: argparse.Namespace) -> Iterator[ModelPool]:
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated by SIGTERM"))
    with tempfile.TemporaryDirectory(prefix="models-", dir=options.directory) as name:
        directory = Path(name).resolve()
        with (
            start_pool(options.binary, directory, "--servers", options.servers) as pool,
            patch.dict(os.environ, pool.environment),
        ):
            yield ModelPool(Servers(options, HostGroup(0, 1, "", options.timeout), pool), directory)
