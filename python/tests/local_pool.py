"""Starts and stops a pool of real server processes with the `epochstore` binary."""

from __future__ import annotations

import contextlib
import json
import os
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import DTypeLike, NDArray

REPOSITORY_DIRECTORY = Path(__file__).parents[2]
BINARY_PATH = Path(os.environ.get("EPOCHSTORE_BINARY", REPOSITORY_DIRECTORY / "target/release/epochstore"))


def generate_incompressible(seed: int, element_count: int, dtype: DTypeLike = "u1") -> NDArray[Any]:
    """Return random bit patterns, which take their full size in buffers, on links and on disks."""
    return np.frombuffer(np.random.default_rng(seed).bytes(element_count * np.dtype(dtype).itemsize), dtype)


class LocalPool:
    """A cluster in `directory`."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.pool_path = directory / "pool.toml"

    def run_command(self, *arguments: str | Path, is_checked: bool = True) -> bytes:
        """Run the binary against this pool, and return its standard output."""
        environment = os.environ | {"EPOCHSTORE_POOL": str(self.pool_path)}
        result = subprocess.run([BINARY_PATH, *arguments], env=environment, capture_output=True, check=False)
        assert result.returncode == 0 or not is_checked, result.stderr.decode()
        return result.stdout

    def get_live_bytes(self, container_name: str) -> int:
        containers = json.loads(self.run_command("status", "--json"))["containers"]
        return sum(container["live_bytes"] for container in containers if container["name"] == container_name)

    def signal_server(self, server_index: int, signal_number: signal.Signals) -> None:
        os.kill(int((self.directory / f"server-{server_index}/pid").read_text()), signal_number)


@contextlib.contextmanager
def start_local_pool(server_count: int, *options: str) -> Iterator[LocalPool]:
    """Yield a new pool on free loopback ports, then stop and delete it."""
    assert BINARY_PATH.exists(), f"{BINARY_PATH} is missing; run `cargo build --release` or set EPOCHSTORE_BINARY"
    with tempfile.TemporaryDirectory(prefix="epochstore-python-") as directory:
        pool = LocalPool(Path(directory) / "cluster")
        try:
            pool.run_command("cluster", "start", "--dir", pool.directory, "--servers", str(server_count), *options)
            yield pool
        finally:
            pool.run_command("cluster", "stop", "--dir", pool.directory)


def wait_until(is_reached: Callable[[], bool]) -> None:
    """Poll until the test's timeout."""
    while not is_reached():
        time.sleep(0.1)
