"""The xarray backend, with and without Dask, and the example that uses it."""

from __future__ import annotations

import concurrent.futures
import pickle
import subprocess
import sys
from pathlib import Path
from typing import Any

import dask.array
import numpy as np
import pytest
import xarray

import epochstore
from local_pool import REPOSITORY_DIRECTORY

FIELD = np.arange(4 * 6 * 8, dtype="f4").reshape(4, 6, 8)


def write_field(run: epochstore.Run, step: int) -> None:
    with run.begin_checkpoint(step) as checkpoint:
        checkpoint.attrs["title"] = "storm"
        field = checkpoint.define("temperature", FIELD.shape, "f4", dims=("z", "y", "x"), chunks=(2, 3, 8))
        field[:] = FIELD + step
        field.attrs.update({"units": "K", "coordinates": "time"})
        checkpoint.define("x", 8, "i4", dims="x")[:] = np.arange(8) * 10
        checkpoint.define("time", (), "i8", attrs={"units": "days since 2000-01-01"})[()] = 1
        checkpoint.define("labels", 2, str)[:] = ["a", "bc"]


def open_chunked_dataset(run: epochstore.Run) -> xarray.Dataset:
    with run.open_checkpoint() as checkpoint:
        return xarray.open_dataset(checkpoint, engine="epochstore", chunks={})


def test_dataset_is_decoded_and_indexed_lazily(run: epochstore.Run, monkeypatch: pytest.MonkeyPatch) -> None:
    write_field(run, 0)
    expected = xarray.Dataset(
        {"temperature": (("z", "y", "x"), FIELD, {"units": "K"}), "labels": ("labels_dim_0", ["a", "bc"])},
        {"x": np.arange(8) * 10, "time": np.datetime64("2000-01-02", "ns")},
        {"title": "storm"},
    )
    read_counts, read = [], epochstore.Variable.__getitem__

    def record_read(variable: epochstore.Variable, key: Any) -> Any:
        result = read(variable, key)
        read_counts.extend([result.size] if variable.name == "temperature" else [])
        return result

    monkeypatch.setattr(epochstore.Variable, "__getitem__", record_read)
    dataset = xarray.open_dataset(run.open_checkpoint(), engine="epochstore")
    assert dataset["temperature"][1, 2].values.tolist() == FIELD[1, 2].tolist()
    assert read_counts == [8]
    points = xarray.DataArray([3, 0], dims="point")
    for indexers in [
        {"z": 1, "x": [5, 1, 1]},
        {"z": -1, "y": slice(None, None, -2), "x": -1},
        {"z": [0, 3], "y": [4, 1]},
        {"z": points, "x": points},
        {"y": []},
    ]:
        xarray.testing.assert_identical(dataset.isel(indexers), expected.isel(indexers))
    xarray.testing.assert_identical(pickle.loads(pickle.dumps(dataset)), expected)
    assert list(xarray.open_dataset(run.open_checkpoint(), drop_variables="labels")) == ["temperature"]


@pytest.mark.parametrize("scheduler", ["threads", "processes"])
def test_dask_keeps_checkpoints_of_one_step_apart(run: epochstore.Run, scheduler: str) -> None:
    run.set_retention(1)
    write_field(run, 1)
    old = open_chunked_dataset(run)
    with run.begin_checkpoint(1) as checkpoint:
        checkpoint.define("temperature", FIELD.shape, "f4", dims=("z", "y", "x"), chunks=(2, 3, 8))[:] = FIELD + 3
    with old, open_chunked_dataset(run) as new:
        assert (old["temperature"].chunks, len(run.list_checkpoints())) == (((2, 2), (3, 3), (8,)), 2)
        difference = (new["temperature"] - old["temperature"]).compute(scheduler=scheduler, num_workers=2)
    assert (difference == 2).all()
    write_field(run, 2)
    assert [info.step for info in run.list_checkpoints()] == [2]


def test_dask_processes_store_into_a_variable(run: epochstore.Run) -> None:
    with run.begin_checkpoint(0) as checkpoint:
        variable = checkpoint.define("v", FIELD.shape, "f4")
        dask.array.from_array(FIELD, chunks=3).store(variable, lock=False, scheduler="processes", num_workers=2)
    np.testing.assert_array_equal(dask.array.from_array(run.open_checkpoint()["v"], chunks=2).compute(), FIELD)


def test_a_path_is_refused_with_advice(run: epochstore.Run) -> None:
    with pytest.raises(epochstore.InvalidArgumentError, match="open_checkpoint"):
        xarray.open_dataset(run.pool.path, engine="epochstore")


def test_example_plots_an_older_checkpoint_while_the_model_runs(run: epochstore.Run, tmp_path: Path) -> None:
    run.set_retention(3)
    write_field(run, 0)
    write_field(run, 1)
    output_path, step = tmp_path / "plot.png", 1
    command = [sys.executable, REPOSITORY_DIRECTORY / "examples/plot_checkpoint.py", "--output", output_path]
    command += ["--pool", run.pool.path, "--container", run.name]
    with concurrent.futures.ThreadPoolExecutor(1) as thread:
        example = thread.submit(subprocess.check_output, command, text=True)
        while concurrent.futures.wait([example], timeout=0.1).not_done:
            step += 1
            write_field(run, step)
    plotted_step = int(example.result().split(":")[0].removeprefix("step "))
    assert plotted_step < step
    assert f"mean temperature {FIELD[2].mean() + plotted_step:.6g}," in example.result()
    assert output_path.read_bytes().startswith(b"\x89PNG")
