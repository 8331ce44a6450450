"""The tests' binary and temporary pools."""

from __future__ import annotations

import contextlib
import math
import os
import tempfile
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import DTypeLike, NDArray

from harness import assertions
from harness.pool import LocalPool as LocalPool

REPOSITORY_DIRECTORY = Path(__file__).parents[2]
BINARY_PATH = Path(os.environ.get("EPOCHSTORE_BINARY", REPOSITORY_DIRECTORY / "target/release/epochstore"))


def generate_incompressible(seed: int, element_count: int, dtype: DTypeLike = "u1") -> NDArray[Any]:
    """Return random bit patterns, which take their full size in buffers, on links and on disks."""
    return np.frombuffer(np.random.default_rng(seed).bytes(element_count * np.dtype(dtype).itemsize), dtype)


@contextlib.contextmanager
def start_local_pool(server_count: int, *options: str) -> Iterator[LocalPool]:
    """Yield a new pool on free loopback ports, then stop and delete it."""
    with (
        tempfile.TemporaryDirectory(prefix="epochstore-python-") as directory,
        LocalPool(Path(directory, "cluster"), server_count, BINARY_PATH).run_cluster(*options) as pool,
    ):
        yield pool


def wait_until(is_reached: Callable[[], bool]) -> None:
    """Poll until the test's timeout."""
    assertions.wait_until(is_reached, math.inf, poll_seconds=0.1)
