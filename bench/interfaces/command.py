"""Time each interface beside its peers on the same disk and cores, and verify the data.

Prints one line of JSON per operation of a case. `ratio` is `seconds` over `peer_seconds`, those of the fastest peer.
Times are medians of alternating runs, and per call if `count` exceeds 1. CPU times include child processes, the servers
and the mount.

Each case has a new local pool. A peer stores one copy without parity. Its writes include fsync, and its files are
evicted from the page cache before each read. Its inodes and directory entries stay cached. A `-compressed` peer
shuffles the bytes, and uses its fastest level: of zstd in ADIOS2, and of deflate in HDF5.

Needs `epochstore` on PATH, the Python package with its extra `test`, Open MPI, gfortran, /dev/fuse, and pkg-config
entries for epochstore, hdf5-openmpi, pnetcdf and netcdf-fortran. nccopy and the Python packages adios2 and icechunk
are optional peers. As root, Open MPI needs OMPI_ALLOW_RUN_AS_ROOT=1 and OMPI_ALLOW_RUN_AS_ROOT_CONFIRM=1.
"""

from __future__ import annotations

import argparse
import fnmatch
import importlib.util
import itertools
import shutil
import statistics
import subprocess
import sys
import tempfile
from collections.abc import Callable
from pathlib import Path
from typing import Any

import epochstore
from bench.interfaces.cases import list_cases
from bench.interfaces.trial import (
    PRODUCT,
    Trial,
    generate_array,
    generate_bytes,
)
from bench.results import print_result
from epochstore.files import FileSystem
from harness.assertions import HarnessError
from harness.pool import LocalPool


def is_peer_available(options: argparse.Namespace, peer: str) -> bool:
    if peer in ("icechunk", "adios2-python"):
        return importlib.util.find_spec(peer.removesuffix("-python")) is not None
    if peer.startswith("adios2"):
        return options.adios2_prefix is not None
    return peer != "nccopy" or shutil.which("nccopy") is not None


def run_case(
    options: argparse.Namespace, function: Callable[[Trial], None], peers: list[str]
) -> dict[str, list[dict[str, Any]]]:
    """Return the figures of each trial, by system."""
    results: dict[str, list[dict[str, Any]]] = {system: [] for system in [PRODUCT, *peers]}
    with tempfile.TemporaryDirectory(prefix="case-", dir=options.build_directory) as name:
        pool = LocalPool(Path(name, "pool"), options.servers)
        pool.export_variables()
        try:
            with pool.run_cluster():
                for repetition, system in itertools.product(range(options.repeats), results):
                    trial = Trial(options, system, Path(name), f"{system}-{repetition}")
                    function(trial)
                    results[system].append(trial.figures)
                    shutil.rmtree(trial.root)
        finally:
            FileSystem.clear_instance_cache()
            generate_array.cache_clear()
            generate_bytes.cache_clear()
    return results


def summarize_operation(results: dict[str, list[dict[str, Any]]], operation: str) -> dict[str, Any]:
    medians = {
        system: {key: statistics.median(trial[operation][key] for trial in trials) for key in trials[0][operation]}
        for system, trials in results.items()
    }
    samples = {system: [trial[operation]["seconds"] for trial in trials] for system, trials in results.items()}
    stored_shares = {
        system: figures["stored_share"] for system, figures in medians.items() if "stored_share" in figures
    }
    product = medians.pop(PRODUCT)
    peer_name = min(medians, key=lambda system: medians[system]["seconds"])
    peer = medians.pop(peer_name)
    summary = {"seconds": product["seconds"], "peer": peer_name, "peer_seconds": peer["seconds"]}
    summary["ratio"] = product["seconds"] / peer["seconds"]
    summary["seconds_ranges"] = {system: [min(seconds), max(seconds)] for system, seconds in samples.items()}
    if stored_shares:
        summary["stored_shares"] = stored_shares
    if "cpu_seconds" in product:
        summary |= {
            "cpu_seconds": product["cpu_seconds"],
            "peer_cpu_seconds": peer["cpu_seconds"],
            "count": product["count"],
        }
    if medians:
        summary["other_peer_seconds"] = {system: figures["seconds"] for system, figures in medians.items()}
    return summary


def parse_options() -> argparse.Namespace:
    def resolve_path(text: str) -> Path:
        return Path(text).resolve()

    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument(
        "cases", nargs="*", default=["*"], help="names of cases, or patterns such as 'mount-*' (default: all)"
    )
    parser.add_argument("--list", action="store_true", help="print the selected cases and their peers")
    parser.add_argument(
        "--directory", type=resolve_path, default=".", help="a directory with 6 GB free on the disk to measure"
    )
    parser.add_argument("--repeats", type=int, default=3, help="runs of each system")
    parser.add_argument("--servers", type=int, default=20)
    parser.add_argument("--mount-option", action="append", default=[], help="such as --mount-option=--write-back")
    parser.add_argument(
        "--adios2-prefix",
        type=resolve_path,
        help="an installation of ADIOS2 and its Open MPI, such as a conda environment",
    )
    options = parser.parse_args()
    if unknown_patterns := [pattern for pattern in options.cases if not fnmatch.filter(list_cases(), pattern)]:
        parser.error(f"no case matches {unknown_patterns}")
    if options.repeats < 1:
        parser.error(f"--repeats must be positive, got {options.repeats}")
    return options


def main() -> None:
    options, failure_count = parse_options(), 0
    with tempfile.TemporaryDirectory(prefix="interfaces-", dir=options.directory) as build_directory:
        options.build_directory = Path(build_directory)
        for name, (function, peers) in list_cases().items():
            if not any(fnmatch.fnmatch(name, pattern) for pattern in options.cases):
                continue
            available_peers = [peer for peer in peers if is_peer_available(options, peer)]
            if options.list:
                records: list[dict[str, Any]] = [{"peers": peers}]
            elif not available_peers:
                records = [{"skipped": f"needs one of {peers}"}]
            else:
                try:
                    results = run_case(options, function, available_peers)
                    records = [
                        {"operation": operation} | summarize_operation(results, operation)
                        for operation in results[PRODUCT][0]
                    ]
                except (
                    HarnessError,
                    OSError,
                    RuntimeError,
                    ValueError,
                    subprocess.SubprocessError,
                    epochstore.Error,
                ) as error:
                    records, failure_count = [{"error": f"{type(error).__name__}: {error}"}], failure_count + 1
            for record in records:
                print_result({"case": name} | record)
    sys.exit(failure_count > 0)
