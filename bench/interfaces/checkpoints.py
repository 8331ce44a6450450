"""Checkpoints and MPI-IO. The times of the compiled programs include connecting to the pool."""

from __future__ import annotations

import contextlib
import math
import os
import time
from collections.abc import Iterator
from functools import partial
from pathlib import Path
from typing import Any

import h5py
import numpy

from bench.interfaces.trial import (
    COMMAND_TIMEOUT_SECONDS,
    DIMENSIONS,
    PRODUCT,
    Trial,
    generate_array,
    generate_bytes,
    list_paths,
    run_command,
    verify_equal,
)
from bench.ranks.fields import ELEMENT_BYTES, HEADER, write_fields
from harness.compilers import query_pkg_config

WRITER_COUNT, READER_COUNT = 6, 4
# The count of float64 variables, and their shape.
CHECKPOINT_SIZES = {"small": (23, (11, 53, 37)), "many": (700, (13, 47, 61)), "large": (13, (47, 389, 431))}
# A writer's column has the sample's 28 x 28 points, so that no codec finds the sample's repetitions within a block.
STORM_SIZE, STORM_RANK_COUNTS = (400, (48, 4 * 28, 6 * 28)), (24, 15)
CheckpointSize = tuple[int, tuple[int, int, int]]


def time_mpi_job(
    trial: Trial,
    size: CheckpointSize,
    product_library: str = "native",
    mode: str = "collective",
    rank_counts: tuple[int, int] = (WRITER_COUNT, READER_COUNT),
    fields_path: Path | None = None,
) -> None:
    system = product_library if trial.is_product else trial.system
    if system.endswith("-compressed"):
        system, mode = system.removesuffix("-compressed"), "compressed"
    library, _, component = system.partition("-")
    launcher, name, variables = "mpirun", str(trial.directory / "data"), []
    if library == "adios2":
        launcher = trial.options.adios2_prefix / "bin/mpirun"
    elif library in ("native", "incremental"):
        name = trial.name
    elif trial.is_product:
        name = f"epochstore:{trial.name}/data"
        variables = [f"LD_PRELOAD={query_pkg_config('--variable=libdir')}/libepochstore_mpiio.so"]
    environment = os.environ | {
        "OMPI_MCA_io": "^ompio" if component == "romio" else "ompio",
        "OMPI_MCA_mpi_yield_when_idle": "1",
        "OMPI_MCA_pml": "ob1",
        "OMPI_MCA_btl": "self,vader",
        "OMPI_MCA_oob_tcp_if_include": "lo",
        "FIELDS_PATH": str(fields_path),
    }
    program = trial.get_program("adios2" if library == "adios2" else "mpi", uses_fields=fields_path is not None)
    variable_count, shape = size
    for operation, rank_count in zip(("write", "read"), rank_counts, strict=True):
        trial.evict_peer_files()
        command = [
            launcher,
            "--timeout",
            COMMAND_TIMEOUT_SECONDS - 20,
            "--oversubscribe",
            "--bind-to",
            "none",
            "-n",
            rank_count,
            "env",
            *variables,
            program,
        ]
        output = run_command(*command, library, operation, name, mode, variable_count, *shape, env=environment)
        trial.figures[operation] = {"seconds": float(output)}


def time_storm_job(trial: Trial, is_compressible: bool) -> None:
    """Write float32 columns of the storm's fields, or of random bytes, and read them on another grid of ranks."""
    fields_path = trial.options.build_directory / ("storm" if is_compressible else "random")
    variable_count, shape = STORM_SIZE
    if not fields_path.exists():
        if is_compressible:
            write_fields(Path(__file__).parents[1] / "fields/supercell.tar.xz", fields_path)
        else:
            fields_path.write_bytes(HEADER.pack(1, 1, *shape) + generate_bytes(math.prod(shape) * ELEMENT_BYTES))
    time_mpi_job(trial, STORM_SIZE, rank_counts=STORM_RANK_COUNTS, fields_path=fields_path)
    if trial.is_product:
        stored_bytes = sum(checkpoint.stored_bytes or 0 for checkpoint in trial.run.list_checkpoints())
    else:
        stored_bytes = sum(path.stat().st_size for path in list_paths(trial.directory))
    trial.figures["write"]["stored_share"] = stored_bytes / (variable_count * math.prod(shape) * ELEMENT_BYTES)


def time_fortran_job(trial: Trial, size: CheckpointSize, library: str | None = None) -> None:
    library, (variable_count, shape) = library or trial.system, size
    name = trial.name if library == PRODUCT else trial.directory / "data"
    for operation in ("write", "read"):
        trial.evict_peer_files()
        seconds = float(run_command(trial.get_program("fortran"), library, operation, name, variable_count, *shape))
        start_time = time.perf_counter()
        trial.sync_peer_files()
        trial.figures[operation] = {"seconds": seconds + time.perf_counter() - start_time}


def time_python_checkpoint(trial: Trial, size: CheckpointSize) -> None:
    variable_count, shape = size
    fields = {f"v{index}": values for index, values in enumerate(generate_array((variable_count, *shape)))}
    path = str(trial.directory / "data")
    if trial.is_product:
        with trial.measure_writes("write"), trial.run.begin_checkpoint(step=1) as checkpoint:
            for name, values in fields.items():
                checkpoint.define(name, shape, "f8", dims=DIMENSIONS)[...] = values
        with trial.measure_reads("read"), trial.run.open_checkpoint() as checkpoint:
            results = [checkpoint[name][...] for name in fields]
    elif trial.system == "h5py":
        with trial.measure_writes("write"), h5py.File(path, "w") as file:
            file.update(fields)
        with trial.measure_reads("read"), h5py.File(path) as file:
            results = [file[name][...] for name in fields]
    else:
        import adios2

        with trial.measure_writes("write"), adios2.Stream(f"{path}.bp", "w") as stream:
            for name, values in fields.items():
                stream.write(name, values, shape, [0, 0, 0], shape)
        with trial.measure_reads("read"), adios2.FileReader(f"{path}.bp") as stream:
            results = [stream.read(name) for name in fields]
    for actual, expected in zip(results, fields.values(), strict=True):
        verify_equal(actual, expected)


def time_incremental_steps(trial: Trial, step_count: int = 12, box_count: int = 30) -> None:
    """Write a variable, and then replace a few boxes in each step. h5py keeps no older step."""
    expected, generator = generate_array((47, 389, 431)).copy(), numpy.random.default_rng(1)

    @contextlib.contextmanager
    def open_step(step: int) -> Iterator[Any]:
        if trial.is_product:
            with trial.run.begin_checkpoint(step=step) as checkpoint:
                yield checkpoint.define("v", expected.shape, "f8", incremental=True)
        else:
            with h5py.File(trial.directory / "data", "a") as file:
                yield file.require_dataset("v", expected.shape, "f8", chunks=True)
            trial.sync_peer_files()

    with trial.measure_calls("first_step"), open_step(0) as variable:
        variable[...] = expected
    with trial.measure_calls("later_step", step_count):
        for step in range(1, step_count + 1):
            with open_step(step) as variable:
                for z, y, x in generator.integers(0, (40, 360, 400), (box_count, 3)).tolist():
                    key = numpy.s_[z : z + 7, y : y + 29, x : x + 31]
                    expected[key] += 1
                    variable[key] = expected[key]
    open_source = trial.run.open_checkpoint if trial.is_product else partial(h5py.File, trial.directory / "data")
    with trial.measure_reads("read"), open_source() as source:
        actual = source["v"][...]
    verify_equal(actual, expected)
