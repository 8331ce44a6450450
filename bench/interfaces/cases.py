"""The parameters and the peers of each case."""

from __future__ import annotations

from collections.abc import Callable
from functools import partial
from typing import Any

from bench.interfaces.arrays import (
    time_netcdf_conversion,
    time_netcdf_library,
    time_xarray_queries,
    time_zarr_array,
    time_zarr_dataset,
)
from bench.interfaces.calls import time_command_line, time_single_calls
from bench.interfaces.checkpoints import (
    CHECKPOINT_SIZES,
    time_fortran_job,
    time_incremental_steps,
    time_mpi_job,
    time_python_checkpoint,
    time_storm_job,
)
from bench.interfaces.files import (
    run_on_mount,
    time_dd,
    time_fsspec_small_files,
    time_fsspec_stream,
    time_metadata_calls,
    time_tree_commands,
)
from bench.interfaces.trial import (
    KIB,
    MIB,
    Trial,
)


def list_cases() -> dict[str, tuple[Callable[[Trial], None], list[str]]]:
    """Return the function and the peers of each case."""
    cases = {}

    def add_case(name: str, peers: str, function: Callable[..., None], **keywords: Any) -> None:
        cases[name] = (partial(function, **keywords), peers.split())

    def add_mount_case(name: str, function: Callable[..., None], **keywords: Any) -> None:
        add_case(f"mount-{name}", "local", partial(run_on_mount, function), **keywords)

    for name, size in CHECKPOINT_SIZES.items():
        add_case(f"c-{name}", "adios2 hdf5-romio pnetcdf-romio", time_mpi_job, size=size)
        add_case(f"fortran-{name}", "netcdf", time_fortran_job, size=size)
        add_case(f"python-{name}", "h5py adios2-python", time_python_checkpoint, size=size)
        add_case(f"incremental-{name}", "adios2 pnetcdf-romio", time_mpi_job, size=size, product_library="incremental")
        for library in ("mpiio", "hdf5", "pnetcdf"):
            add_case(
                f"preload-{library}-{name}",
                f"{library}-romio {library}-ompio",
                time_mpi_job,
                size=size,
                product_library=library,
            )
    for name, size in [("small", CHECKPOINT_SIZES["small"]), ("large", (1, (47, 389, 431)))]:
        add_mount_case(f"fortran-{name}", time_fortran_job, size=size, library="records")
    for library in ("mpiio", "hdf5"):
        keywords = {"size": CHECKPOINT_SIZES["small"], "product_library": library, "mode": "independent"}
        add_case(f"preload-{library}-independent", f"{library}-romio", time_mpi_job, **keywords)
    storm_peers = "adios2 adios2-compressed hdf5-romio hdf5-romio-compressed pnetcdf-romio"
    add_case("storm-fields", storm_peers, time_storm_job, is_compressible=True)
    add_case("storm-incompressible", storm_peers, time_storm_job, is_compressible=False)
    add_case("incremental-steps", "h5py", time_incremental_steps)
    for name, block_bytes, block_count in [
        ("4k", 4 * KIB, 1500),
        ("64k", 64 * KIB, 700),
        ("1m", MIB, 300),
        ("16m", 16 * MIB, 30),
    ]:
        add_mount_case(f"dd-{name}", time_dd, block_bytes=block_bytes, block_count=block_count)
        add_case(f"fsspec-stream-{name}", "local", time_fsspec_stream, block_bytes=block_bytes, block_count=block_count)
    add_mount_case("file-per-process", time_dd, block_bytes=470_008, block_count=100, process_count=12)
    add_mount_case("tree", time_tree_commands)
    add_mount_case("metadata-1", time_metadata_calls, thread_count=1)
    add_mount_case("metadata-8", time_metadata_calls, thread_count=8)
    add_mount_case("netcdf4", time_netcdf_library, file_format="NETCDF4", shape=(150, 13, 47, 61))
    add_mount_case("netcdf3", time_netcdf_library, file_format="NETCDF3_64BIT_OFFSET", shape=(3, 11, 89, 131))
    add_case("fsspec-small-files", "local", time_fsspec_small_files)
    for name, is_url in [("zarr", False), ("zarr-url", True)]:
        add_case(
            f"{name}-small-chunks",
            "local icechunk",
            time_zarr_array,
            shape=(23, 290, 310),
            chunks=(1, 50, 60),
            is_url=is_url,
        )
        add_case(
            f"{name}-large-chunks",
            "local icechunk",
            time_zarr_array,
            shape=(90, 1030, 1100),
            chunks=(9, 350, 370),
            is_url=is_url,
        )
    add_case(
        "zarr-shards",
        "local icechunk",
        time_zarr_array,
        shape=(40, 1000, 1080),
        chunks=(4, 100, 90),
        shards=(20, 500, 540),
    )
    add_case("zarr-dataset", "local icechunk", time_zarr_dataset)
    add_case(
        "xarray-long",
        "netcdf-file netcdf-file-per-step",
        time_xarray_queries,
        step_count=120,
        variable_count=20,
        shape=(7, 37, 43),
    )
    add_case(
        "xarray-large", "netcdf-file zarr", time_xarray_queries, step_count=7, variable_count=3, shape=(47, 389, 431)
    )
    add_case("netcdf-many", "nccopy", time_netcdf_conversion, shape=(700, 13, 47, 61))
    add_case("netcdf-large", "nccopy", time_netcdf_conversion, shape=(19, 47, 389, 431))
    add_case("netcdf-zlib", "nccopy", time_netcdf_conversion, shape=(3, 47, 389, 431), zlib=True, complevel=1)
    add_case("cli-small", "local", time_command_line, byte_count=1700)
    add_case("cli-large", "local", time_command_line, byte_count=700_000_123)
    add_case("latency-value", "local", time_single_calls, byte_count=4 * KIB, is_value=True)
    for name, byte_count in [("4k", 4 * KIB), ("64k", 64 * KIB), ("1m", MIB)]:
        add_case(f"latency-{name}", "local", time_single_calls, byte_count=byte_count)
    return dict(sorted(cases.items()))
