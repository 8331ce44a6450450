"""xarray on a whole run, with the step as a dimension."""

from __future__ import annotations

import pickle
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import xarray

import epochstore
from test_xarray import write_field


def format_url(run: epochstore.Run) -> str:
    return f"epochstore://{run.name}?pool={run.pool.path}"


def test_run_equals_the_concatenation_of_its_checkpoints(run: epochstore.Run, tmp_path: Path) -> None:
    for step in [20, 0, 10, 10]:
        write_field(run, step)
    datasets = [xarray.open_dataset(run, step=step).assign_coords(step=step) for step in [0, 10, 20]]
    expected, actual = (
        xarray.concat(datasets, "step", coords="all"),
        xarray.open_dataset(format_url(run), engine="epochstore", cache=False),
    )
    points = xarray.DataArray([2, 0], dims="point")
    for indexers in [
        {},
        {"step": -1, "z": 1, "y": 2, "x": 3},
        {"step": [2, 0, 0], "y": slice(None, None, -2), "x": [5, 1]},
        {"step": points, "x": points},
        {"step": []},
    ]:
        xarray.testing.assert_identical(actual.isel(indexers), expected.isel(indexers))
    chunked = xarray.open_dataset(run, chunks={})
    xarray.testing.assert_identical(chunked.compute(scheduler="processes", num_workers=2), expected)
    actual.to_netcdf(tmp_path / "run.nc")
    xarray.testing.assert_identical(xarray.load_dataset(tmp_path / "run.nc"), expected)
    for selector in [slice(10, 20), [10, 20]]:
        assert xarray.open_dataset(run, step=selector)["step"].values.tolist() == [10, 20]
    assert xarray.open_dataset(format_url(run) + "&step=10", engine="epochstore").encoding["step"] == 10


def test_point_series_reads_one_element_per_step(run: epochstore.Run, monkeypatch: pytest.MonkeyPatch) -> None:
    for step in range(5):
        write_field(run, step)
    dataset, expected = xarray.open_dataset(run, chunks={}), xarray.load_dataset(run)["temperature"]
    read_counts, read = [], epochstore.Variable.__getitem__

    def record_read(variable: epochstore.Variable, key: Any) -> Any:
        result = read(variable, key)
        read_counts.extend([result.size] if variable.name == "temperature" else [])
        return result

    monkeypatch.setattr(epochstore.Variable, "__getitem__", record_read)
    points = xarray.DataArray([3], dims="point")
    for select, element_count in [
        (lambda field: field.sel(z=1, y=2, x=30), 5),
        (lambda field: field.sel(x=30).isel(y=2).isel(z=1).mean(), 5),
        (lambda field: field[:, 1, 2, 3] - field[:, 1, 2, 4], 10),
        (lambda field: field.isel(z=0, y=points, x=points), 5),
        (lambda field: field[2, 1, 2, 3], 1),
    ]:
        read_counts.clear()
        xarray.testing.assert_identical(select(dataset["temperature"]).compute(), select(expected))
        assert sum(read_counts) == element_count


@pytest.mark.filterwarnings("ignore:The specified chunks separate")
def test_dask_selections_match_numpy(run: epochstore.Run) -> None:
    for step in range(3):
        write_field(run, step)
    field, loaded = xarray.open_dataset(run, chunks={"x": 3})["temperature"], xarray.load_dataset(run)["temperature"]
    generator = np.random.default_rng(5)
    for _ in range(60):
        actual, expected = field, loaded
        for _ in range(3):
            dimension = generator.choice(expected.dims)
            if (length := expected.sizes[dimension]) == 0:
                break
            indices = generator.integers(-length, length, 3)
            keys = [indices[0], indices, slice(indices[0], None, 2), slice(None, indices[0], -1), indices[:0]]
            key = [*keys, xarray.Variable("point", indices), generator.random(length) < 0.5][generator.integers(7)]
            if isinstance(key, xarray.Variable) and "point" in expected.dims:
                continue
            actual, expected = actual.isel({dimension: key}), expected.isel({dimension: key})
        xarray.testing.assert_identical(actual.compute(), expected)
        np.testing.assert_array_equal(actual.values, expected.values, strict=True)
    field[0, 0] = -1
    assert field[0, 0, 0, 0] == field.values[0, 0, 0, 0] == -1


@pytest.mark.parametrize("has_cache", [False, True])
def test_dask_values_share_no_memory_with_their_source(run: epochstore.Run, has_cache: bool) -> None:
    write_field(run, 0)
    source = xarray.open_dataset(run, cache=has_cache)["temperature"]
    expected = xarray.load_dataset(run)["temperature"]
    if not has_cache:
        # The assignment loads a copy of the whole variable.
        source[0, 0] = expected[0, 0] = 7
    chunked = source.chunk()
    for field in [chunked, chunked[0, 1:]]:
        field.values[...] = -1
    for field in [chunked, chunked.compute(), source]:
        np.testing.assert_array_equal(field.values, expected)


def test_steps_may_differ_in_variables_shapes_and_attributes(run: epochstore.Run, tmp_path: Path) -> None:
    for step in [1, 2]:
        with run.begin_checkpoint(step) as checkpoint:
            checkpoint.attrs.update({"title": "storm", "iteration": step})
            checkpoint.define("packed", (), "i1", attrs={"scale_factor": 1000.0**-step})[()] = 1
            checkpoint.define("time", 1, "i4", dims="time", attrs={"units": f"days since 200{step}-01-01"})[:] = 0
            checkpoint.define("particles", step, "i4", dims="particle")[:] = step
            checkpoint.define(f"only_{step}", (), "f4")[()] = 5
            checkpoint.define("step", (), "i4")[()] = -step
    expected = xarray.Dataset(
        {
            "packed": ("step", [1e-3, 1e-6]),
            "particles": (("step", "particle"), [[1, np.nan], [2, 2]]),
            "only_1": ("step", [5, np.nan]),
            "only_2": ("step", [np.nan, 5]),
            "step_1": ("step", [-1, -2]),
        },
        {"step": [1, 2], "time": (("step", "time"), np.array([["2001"], ["2002"]], "M8[ns]"))},
        {"title": "storm"},
    )
    for indexers in [{}, {"particle": -1}, {"particle": [1, 0]}, {"particle": slice(None, None, -1)}]:
        xarray.testing.assert_identical(xarray.open_dataset(run).isel(indexers), expected.isel(indexers))
    xarray.open_dataset(run).to_netcdf(tmp_path / "run.nc")
    xarray.testing.assert_identical(xarray.load_dataset(tmp_path / "run.nc"), expected)


def test_stacking_keeps_every_type(run: epochstore.Run) -> None:
    codes = ["bool", "i1", "u8", "f2", "c8", "S5", "U5"]
    for step in [0, 1]:
        with run.begin_checkpoint(step) as checkpoint:
            checkpoint.define("growing", (), f"U{step + 2}")[()] = "abc"[: step + 2]
            for code in codes:
                checkpoint.define(code, 1, code)[:] = np.array([123 * step]).astype(code)
    dataset = xarray.load_dataset(run)
    assert dataset["growing"].values.tolist() == ["ab", "abc"]
    for code in codes:
        np.testing.assert_array_equal(dataset[code].values, np.array([[0], [123]]).astype(code), strict=True)


def test_dask_keeps_two_openings_of_one_url_apart(run: epochstore.Run) -> None:
    run.set_retention(1)
    datasets = []
    for step in [1, 4]:
        write_field(run, step)
        datasets.append(
            xarray.open_dataset(format_url(run), engine="epochstore", chunks={}, step=slice(None, None, -1)).isel(
                step=0
            )
        )
    assert ((datasets[1]["temperature"] - datasets[0]["temperature"]) == 3).all()


def test_datatree_of_a_run_protects_its_checkpoints(run: epochstore.Run) -> None:
    def write_groups(step: int) -> None:
        with run.begin_checkpoint(step) as checkpoint:
            checkpoint.define("ocean/ice/t", 2, "f4", dims="x")[:] = step

    write_groups(1)
    write_groups(2)
    with xarray.open_datatree(format_url(run), engine="epochstore", chunks={}) as tree:
        run.set_retention(1)
        write_groups(3)
        assert tree["ocean/ice/t"].values.tolist() == [[1, 1], [2, 2]]
    write_groups(4)
    assert [info.step for info in run.list_checkpoints()] == [4]
    assert xarray.open_datatree(run, group="/ocean", step=4)["ice/t"].values.tolist() == [4, 4]


def test_errors_name_their_cause(run: epochstore.Run) -> None:
    with pytest.raises(epochstore.NotFoundError, match="no complete checkpoint"):
        xarray.open_dataset(run)
    write_field(run, 0)
    for suffix, options, cause in [
        ("&stpe=0", {}, "stpe"),
        ("&step=last", {}, "not an integer"),
        ("", {"group": "ocaen"}, "ocaen"),
        ("", {"step": [0, 77]}, "77"),
    ]:
        with pytest.raises(epochstore.Error, match=cause):
            xarray.open_dataset(format_url(run) + suffix, engine="epochstore", **options)


@pytest.mark.parametrize("is_copy", [False, True])
def test_one_range_lease_protects_all_steps(
    run: epochstore.Run, monkeypatch: pytest.MonkeyPatch, is_copy: bool
) -> None:
    monkeypatch.setattr("epochstore._xarray_leases.LEASE_COUNT_MAX", 2)
    for step in range(3):
        write_field(run, step)
    dataset = xarray.open_dataset(run)
    if is_copy:
        with dataset:
            dataset = pickle.loads(pickle.dumps(dataset))
    run.set_retention(1)
    for step in (3, 4):
        write_field(run, step)
    assert [info.step for info in run.list_checkpoints()] == [0, 1, 2, 4]
    dataset.close()
    write_field(run, 5)
    assert [info.step for info in run.list_checkpoints()] == [5]


@pytest.mark.parametrize("is_copy", [False, True])
def test_long_dataset_has_two_leases_for_only_its_range(run: epochstore.Run, is_copy: bool) -> None:
    for step in range(10):
        with run.begin_checkpoint(step) as checkpoint:
            checkpoint.define("field", 1, "i8", dims="x")[:] = step
    dataset = xarray.open_dataset(run, step=slice(2, 7))
    if is_copy:
        with dataset:
            dataset = pickle.loads(pickle.dumps(dataset))
    assert sum(snapshot.name.startswith("reader-") for snapshot in run.list_snapshots()) == 2
    epochs = {info.epoch for info in run.list_checkpoints()[2:8]}
    run.delete_checkpoint(4)
    run.set_retention(1)
    assert [info.step for info in run.list_checkpoints()] == [2, 3, 5, 6, 7, 9]
    assert epochs <= {snapshot.epoch for snapshot in run.list_snapshots()}
    assert dataset["field"].values[:, 0].tolist() == [2, 3, 4, 5, 6, 7]
    dataset.close()
    run.set_retention(1)
    assert len(run.list_snapshots()) == 1


def test_last_open_copy_releases_the_lease(run: epochstore.Run) -> None:
    for step in range(2):
        write_field(run, step)
    with xarray.open_dataset(run) as dataset:
        first_copy, second_copy = (pickle.loads(pickle.dumps(dataset)) for _ in range(2))
    first_copy.close()
    run.set_retention(1)
    assert [info.step for info in run.list_checkpoints()] == [0, 1]
    second_copy.close()
    write_field(run, 2)
    assert [info.step for info in run.list_checkpoints()] == [2]


def test_characters_keep_a_dimension_that_one_step_shares(run: epochstore.Run) -> None:
    for step in range(3):
        with run.begin_checkpoint(step) as checkpoint:
            checkpoint.define("flag", 3, "S1", dims="cell")[:] = b"L"
            checkpoint.define("label", 2, "S4", dims="site")[:] = b"name"
            if step == 1:
                checkpoint.define("depth", 3, "f4", dims="cell")[:] = 1
    dataset = xarray.open_dataset(run, engine="epochstore")
    assert dataset.variables.keys() == {"step", "flag", "label", "depth"}
    assert dataset["flag"].values.tolist() == [[b"L"] * 3] * 3
    assert dataset["label"].values.tolist() == [[b"name"] * 2] * 3
