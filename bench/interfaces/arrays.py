"""Zarr, xarray and NetCDF."""

from __future__ import annotations

import contextlib
import os
import sys
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path
from typing import Any

import netCDF4
import numpy
import xarray
import zarr

from bench.interfaces.trial import (
    DIMENSIONS,
    PRODUCT,
    Trial,
    apply_to_descriptor,
    generate_array,
    run_command,
    verify_equal,
)
from epochstore.zarr_store import ZarrStore


def write_netcdf_file(path: Path, fields: numpy.ndarray, **keywords: Any) -> None:
    with netCDF4.Dataset(path, "w", format=keywords.pop("format", "NETCDF4")) as file:
        for name, length in zip(DIMENSIONS, fields.shape[1:], strict=True):
            file.createDimension(name, length)
        variables = [
            file.createVariable(f"v{index}", fields.dtype, DIMENSIONS, **keywords) for index in range(len(fields))
        ]
        for variable, values in zip(variables, fields, strict=True):
            variable[...] = values


def read_netcdf_file(path: Path) -> numpy.ndarray:
    with netCDF4.Dataset(path) as file:
        file.set_auto_mask(False)
        return numpy.stack([file[f"v{index}"][...] for index in range(len(file.variables))])


def time_netcdf_library(trial: Trial, file_format: str, shape: tuple[int, ...]) -> None:
    expected = generate_array(shape)
    with trial.measure_writes("write"):
        write_netcdf_file(trial.directory / "data.nc", expected, format=file_format)
    with trial.measure_reads("read"):
        actual = read_netcdf_file(trial.directory / "data.nc")
    verify_equal(actual, expected)


@contextlib.contextmanager
def open_zarr_store(trial: Trial, is_write: bool, is_url: bool = False) -> Iterator[Any]:
    """Yield the store of the trial's system. Its writes are durable after the block."""
    if trial.system == "icechunk":
        import icechunk

        icechunk.set_logs_filter("error")
        repository = icechunk.Repository.open_or_create(icechunk.local_filesystem_storage(str(trial.directory)))
        session = repository.writable_session("main") if is_write else repository.readonly_session("main")
        yield session.store
        if is_write:
            session.commit("write")
    elif trial.is_product:
        yield f"epochstore://{trial.name}/store" if is_url else ZarrStore(trial.run)
    else:
        yield zarr.storage.LocalStore(trial.directory)
    if is_write:
        trial.sync_peer_files()


def time_zarr_array(
    trial: Trial, shape: tuple[int, ...], chunks: tuple[int, ...], is_url: bool = False, **keywords: Any
) -> None:
    expected, open_store, call_count = (
        generate_array(shape, "f4").copy(),
        partial(open_zarr_store, trial, is_url=is_url),
        20,
    )
    with trial.measure_calls("write"), open_store(True) as store:
        zarr.create_array(store, name="v", shape=shape, chunks=chunks, dtype="f4", compressors=None, **keywords)[
            ...
        ] = expected
    first_chunk = tuple(map(slice, chunks))
    with trial.measure_calls("assign_chunk", call_count), open_store(True) as store:
        array = zarr.open_array(store, path="v", mode="r+")
        for _ in range(call_count):
            expected[first_chunk] += 1
            array[first_chunk] = expected[first_chunk]
    with trial.measure_reads("read"), open_store(False) as store:
        actual = zarr.open_array(store, path="v", mode="r")[...]
    points = numpy.random.default_rng(0).integers(0, shape, (call_count, len(shape)))
    with trial.measure_reads("read_point", call_count), open_store(False) as store:
        array = zarr.open_array(store, path="v", mode="r")
        point_values = [array[tuple(point)] for point in points.tolist()]
    verify_equal(actual, expected)
    verify_equal(point_values, expected[tuple(points.T)])


def time_zarr_dataset(trial: Trial, variable_count: int = 31, append_count: int = 5) -> None:
    fields = generate_array((variable_count, 1 + append_count, 97, 143), "f4")
    dataset = xarray.Dataset({f"v{index}": (("time", "y", "x"), values) for index, values in enumerate(fields)})
    with trial.measure_calls("create"), open_zarr_store(trial, True) as store:
        dataset.isel(time=[0]).to_zarr(store, consolidated=False)
    with trial.measure_calls("append", append_count):
        for step in range(1, 1 + append_count):
            with open_zarr_store(trial, True) as store:
                dataset.isel(time=[step]).to_zarr(store, append_dim="time", consolidated=False)
    with trial.measure_reads("load"), open_zarr_store(trial, False) as store:
        actual = xarray.open_zarr(store, consolidated=False, chunks=None).load()
    verify_equal(actual.equals(dataset), True)


def time_xarray_queries(trial: Trial, step_count: int, variable_count: int, shape: tuple[int, ...]) -> None:
    """Query a run, one NetCDF file, one NetCDF file per step, or a Zarr store with a chunk per level and step."""
    fields = generate_array((variable_count, step_count, *shape), "f4")
    coordinates = {name: numpy.arange(length, dtype="f8") for name, length in zip(DIMENSIONS, shape, strict=True)}
    history = xarray.Dataset(
        {f"v{index}": (("step", *DIMENSIONS), values) for index, values in enumerate(fields)}, coordinates
    )
    names = [str(name) for name in history]
    open_history: Callable[[], xarray.Dataset]
    if trial.is_product:
        run: Any = trial.run
        for step in range(step_count):
            with trial.run.begin_checkpoint(step=step) as checkpoint:
                checkpoint.define_many(names, shape, "f4", dims=DIMENSIONS)
                for name, values in coordinates.items():
                    checkpoint.define(name, values.shape, "f8", dims=name)[...] = values
                for name, values in zip(names, fields, strict=True):
                    checkpoint[name][...] = values[step]
        open_history = partial(xarray.open_dataset, run, engine=PRODUCT)
    elif trial.system == "netcdf-file":
        history.to_netcdf(trial.directory / "data.nc")
        open_history = partial(xarray.open_dataset, trial.directory / "data.nc")
    elif trial.system == "netcdf-file-per-step":
        paths = [trial.directory / f"{step}.nc" for step in range(step_count)]
        for step, path in enumerate(paths):
            history.isel(step=[step]).to_netcdf(path)
        open_history = partial(xarray.open_mfdataset, paths, combine="nested", concat_dim="step")
    else:
        history.to_zarr(
            trial.directory, consolidated=False, encoding={name: {"chunks": (1, 1, *shape[1:])} for name in history}
        )
        open_history = partial(xarray.open_zarr, trial.directory, consolidated=False, chunks=None)
    trial.sync_peer_files()
    with trial.measure_reads("open"):
        dataset = open_history()
    queries = {
        "level": numpy.s_[1, 3],
        "column": numpy.s_[2, :, 17, 19],
        "section": numpy.s_[3, :, :, 19],
        "volume": numpy.s_[4],
        "point_series": numpy.s_[:, 3, 17, 19],
        "level_series": numpy.s_[:, 5],
    }
    with dataset:
        for index, (operation, key) in enumerate(queries.items()):
            with trial.measure_reads(operation):
                actual = dataset[f"v{index % variable_count}"][key].values
            verify_equal(actual, fields[index % variable_count][key])


def time_netcdf_conversion(trial: Trial, shape: tuple[int, ...], **keywords: Any) -> None:
    """The peer is nccopy, which also decodes and encodes every variable."""
    expected, source, output = (
        generate_array(shape, "f4").round(2),
        trial.input_directory / "a.nc",
        trial.input_directory / "b.nc",
    )
    write_netcdf_file(source, expected, **keywords)
    apply_to_descriptor(os.fsync, source)
    converter, stored = [sys.executable, "-m", PRODUCT], trial.directory / "data.nc"
    with trial.measure_writes("import"):
        run_command(
            *([*converter, "import-netcdf", source, trial.name] if trial.is_product else ["nccopy", source, stored])
        )
    for operation, options, peer_options in [("export", [], []), ("export_cdf5", ["--cdf5"], ["-k", "cdf5"])]:
        command = [*converter, "export-netcdf", trial.name, *options]
        with trial.measure_reads(operation):
            run_command(*(command if trial.is_product else ["nccopy", *peer_options, stored]), output)
            apply_to_descriptor(os.fsync, output)
        verify_equal(read_netcdf_file(output), expected)
        output.unlink()
