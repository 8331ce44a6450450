"""One run of a case on one system: its timers, data and programs."""

from __future__ import annotations

import argparse
import contextlib
import os
import resource
import subprocess
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import cache, partial
from pathlib import Path
from typing import Any

import numpy

import epochstore
from harness import processes
from harness.compilers import get_link_flags, query_pkg_config

KIB, MIB = 1 << 10, 1 << 20
PRODUCT = "epochstore"
COMMAND_TIMEOUT_SECONDS = 300
SYNC_THREAD_COUNT = 16
DIMENSIONS = ("z", "y", "x")


def run_command(*command: object, **options: Any) -> str:
    return processes.run_command(*command, stdin=subprocess.DEVNULL, timeout=COMMAND_TIMEOUT_SECONDS, **options)


@cache
def build_program(kind: str, build_directory: Path, adios2_prefix: Path | None, uses_fields: bool) -> Path:
    """Compile the program of `kind`, which is "mpi", "adios2" or "fortran"."""
    source_directory, job_path = Path(query_pkg_config("--variable=sourcedir")), Path(__file__).with_name("job.c")
    if kind == "adios2":
        command = ["cc", job_path, "-DUSE_ADIOS2", "-DADIOS2_USE_MPI", f"-I{adios2_prefix}/include"]
        command += [
            f"-L{adios2_prefix}/lib",
            f"-Wl,-rpath,{adios2_prefix}/lib",
            "-ladios2_c_mpi",
            "-ladios2_c",
            "-lmpi",
        ]
    elif kind == "mpi":
        flags = get_link_flags("hdf5-openmpi", "pnetcdf")
        command = ["mpicc", job_path, source_directory / "epochstore_mpi.c", *flags]
    else:
        flags = get_link_flags("--keep-system-cflags", "netcdf-fortran")
        command = ["gfortran", source_directory / "epochstore.F90", job_path.with_suffix(".f90"), *flags]
    name, definitions = (f"{kind}-fields", ["-DUSE_FIELDS"]) if uses_fields else (kind, [])
    run_command(*command, *definitions, "-O2", "-o", name, cwd=build_directory)
    return build_directory / name


def list_paths(root: Path) -> list[Path]:
    return [root, *root.rglob("*")]


def apply_to_descriptor(function: Callable[[int], Any], path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        function(descriptor)
    finally:
        os.close(descriptor)


def verify_equal(actual: Any, expected: Any) -> None:
    if not (numpy.array_equal(actual, expected) if isinstance(expected, numpy.ndarray) else actual == expected):
        raise ValueError("the data that was read differs from the expected data")


@cache
def generate_bytes(byte_count: int, seed: int = 0) -> bytes:
    return numpy.random.default_rng(seed).bytes(byte_count)


@cache
def generate_array(shape: tuple[int, ...], dtype: Any = "f8") -> numpy.ndarray:
    return numpy.asarray(numpy.random.default_rng(0).random(shape, dtype))


class Trial:
    """One run of a case on one system, with its own container, directory and input directory."""

    def __init__(self, options: argparse.Namespace, system: str, case_directory: Path, name: str) -> None:
        self.options, self.system, self.name, self.is_product = options, system, name, system == PRODUCT
        self.root = case_directory / name
        self.directory, self.input_directory = self.root / "output", self.root / "input"
        self.directory.mkdir(parents=True)
        self.input_directory.mkdir()
        self.figures: dict[str, dict[str, float]] = {}
        self.synced_versions: dict[Path, tuple[int, int]] = {}
        self.service_pids: list[int] = []
        if self.is_product:
            self.service_pids = [int(path.read_text()) for path in case_directory.glob("pool/server-*/pid")]
            self.run = epochstore.connect().container(name, create=True)

    def read_cpu_seconds(self) -> float:
        children = resource.getrusage(resource.RUSAGE_CHILDREN)
        service_seconds = sum(map(processes.read_cpu_seconds, self.service_pids))
        return time.process_time() + children.ru_utime + children.ru_stime + service_seconds

    @contextlib.contextmanager
    def measure_calls(self, operation: str, count: int = 1) -> Iterator[None]:
        start_cpu_seconds, start_time = self.read_cpu_seconds(), time.perf_counter()
        yield
        seconds, cpu_seconds = time.perf_counter() - start_time, self.read_cpu_seconds() - start_cpu_seconds
        self.figures[operation] = {"seconds": seconds / count, "cpu_seconds": cpu_seconds / count, "count": count}

    @contextlib.contextmanager
    def measure_writes(self, operation: str, count: int = 1) -> Iterator[None]:
        with self.measure_calls(operation, count):
            yield
            self.sync_peer_files()

    def measure_reads(self, operation: str, count: int = 1) -> contextlib.AbstractContextManager[None]:
        self.evict_peer_files()
        return self.measure_calls(operation, count)

    def sync_peer_files(self) -> None:
        """Call fsync on a peer's files and directories that have changed since the last call."""
        if self.is_product:
            return
        versions = {path: ((status := path.stat()).st_mtime_ns, status.st_size) for path in list_paths(self.directory)}
        changed_paths = [path for path, version in versions.items() if self.synced_versions.get(path) != version]
        with ThreadPoolExecutor(SYNC_THREAD_COUNT) as executor:
            list(executor.map(partial(apply_to_descriptor, os.fsync), changed_paths))
        self.synced_versions = versions

    def evict_peer_files(self) -> None:
        for path in [] if self.is_product else list_paths(self.directory):
            apply_to_descriptor(lambda descriptor: os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED), path)

    def create_input_file(self, byte_count: int) -> Path:
        path = self.input_directory / "data"
        path.write_bytes(generate_bytes(byte_count))
        apply_to_descriptor(os.fsync, path)
        return path

    def get_program(self, kind: str, uses_fields: bool = False) -> Path:
        return build_program(kind, self.options.build_directory, self.options.adios2_prefix, uses_fields)
