"""NetCDF import and export."""

from __future__ import annotations

import ctypes
import tracemalloc
from pathlib import Path
from typing import Any

import iris_sample_data
import netCDF4
import numpy as np
import pytest
import xarray

import epochstore
from epochstore import netcdf
from epochstore.__main__ import main
from epochstore.netcdf import export_netcdf, import_netcdf

SAMPLE_PATHS = sorted(Path(iris_sample_data.path).rglob("*.nc"))
LIBRARY = ctypes.CDLL(netCDF4._netCDF4.__file__)


def describe_values(values: Any) -> object:
    array = np.asarray(values)
    return array.dtype.str, array.shape, array.tolist() if array.dtype.kind == "O" else array.tobytes()


def describe_attributes(owner: Any) -> list[object]:
    """Include the C library's type and length, which tell `char` from `string` and count NUL bytes."""
    descriptions = []
    for name in owner.ncattrs():
        type_id, length = ctypes.c_int(), ctypes.c_size_t()
        address = (owner._grpid, owner._varid if isinstance(owner, netCDF4.Variable) else -1, name.encode())
        assert LIBRARY.nc_inq_att(*address, ctypes.byref(type_id), ctypes.byref(length)) == 0
        descriptions.append((name, type_id.value, length.value, describe_values(owner.getncattr(name, "latin-1"))))
    return descriptions


def describe_group(group: Any) -> list[object]:
    dimensions = [(name, len(dimension), dimension.isunlimited()) for name, dimension in group.dimensions.items()]
    variables = [
        (
            (name, variable.dtype, [(dimension.group().path, dimension.name) for dimension in variable.get_dims()]),
            (variable.chunking(), variable.filters(), variable.endian()),
            describe_attributes(variable),
            describe_values(variable[...]),
        )
        for name, variable in group.variables.items()
    ]
    children = [describe_group(child) for child in group.groups.values()]
    return [group.path, group.data_model, dimensions, describe_attributes(group), *variables, *children]


def describe_file(path: Path) -> list[object]:
    with netCDF4.Dataset(path) as dataset:
        dataset.set_auto_maskandscale(False)
        dataset.set_auto_chartostring(False)
        return describe_group(dataset)


def check_round_trip(run: epochstore.Run, path: Path, output_directory: Path) -> None:
    import_netcdf(path, run)
    export_netcdf(run.open_checkpoint(), output_directory / "exported.nc")
    assert describe_file(output_directory / "exported.nc") == describe_file(path)


def test_all_samples_are_found() -> None:
    assert len(SAMPLE_PATHS) == 15


@pytest.mark.filterwarnings("ignore::xarray.SerializationWarning")
@pytest.mark.parametrize("path", SAMPLE_PATHS, ids=lambda path: path.name)
def test_iris_sample_survives(run: epochstore.Run, path: Path, tmp_path: Path) -> None:
    check_round_trip(run, path, tmp_path)
    with xarray.open_dataset(path) as expected, xarray.open_dataset(run.open_checkpoint()) as actual:
        xarray.testing.assert_identical(actual, expected)


@pytest.mark.filterwarnings("ignore:endian-ness")
def test_groups_dimensions_and_unusual_attributes_survive(
    run: epochstore.Run, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(netcdf, "BLOCK_BYTES_MAX", 256)
    with netCDF4.Dataset(tmp_path / "input.nc", "w") as root:
        for name, length in [("unused", 9), ("time", None), ("x", 50), ("empty", None)]:
            root.createDimension(name, length)
        root.setncatts({"z": "char", "blank": "", "numbers": np.uint64([1, 2**63]), "none": np.float32([])})
        root.setncattr_string("string", "ünï")
        root.setncattr_string("strings", ["a", ""])
        assert LIBRARY.nc_put_att_text(root._grpid, -1, b"binary", ctypes.c_size_t(5), b"\xe9\0a\0\0") == 0
        packed = root.createVariable("packed", ">i2", ("time", "x"), zlib=True, fletcher32=True, endian="big")
        packed[:7] = np.arange(350).reshape(7, 50)
        packed.scale_factor = np.float32(0.5)
        root.createVariable("nothing", "f8", ("empty", "x"))
        root.createVariable("letters", "S1", ("x",), fill_value=b"?")[:3] = [b"a", b"", b"c"]
        root.createVariable("texts", str, ("time",), fill_value="none")[:2] = np.array(["é", ""], object)
        root.createVariable("text", str)[...] = "scalar"
        inner = root.createGroup("outer/inner")
        root.createGroup("blank")
        inner.createDimension("x", 2)
        inner.title = "inner"
        inner.createVariable("v", "u1", ("time", "x"))[:7] = 3
    check_round_trip(run, tmp_path / "input.nc", tmp_path)
    inner_dataset = xarray.open_dataset(run.open_checkpoint(), group="/outer/inner")
    assert (inner_dataset["v"].shape, inner_dataset.attrs) == ((7, 2), {"title": "inner"})


def test_large_classic_file_streams(run: epochstore.Run, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(netcdf, "BLOCK_BYTES_MAX", 1 << 20)
    with netCDF4.Dataset(tmp_path / "input.nc", "w", format="NETCDF3_CLASSIC") as root:
        root.createDimension("time", None)
        root.createDimension("x", 1_500_001)
        root.createVariable("v", "f8", ("time", "x"))[:3] = np.random.default_rng(7).random((3, 1_500_001))
    tracemalloc.start()
    import_netcdf(tmp_path / "input.nc", run)
    export_netcdf(run.open_checkpoint(), tmp_path / "output.nc")
    _, peak_bytes = tracemalloc.get_traced_memory()
    tracemalloc.stop()
    assert peak_bytes < 6 << 20
    assert (tmp_path / "output.nc").read_bytes() == (tmp_path / "input.nc").read_bytes()


def test_export_of_a_models_checkpoint(run: epochstore.Run, tmp_path: Path) -> None:
    with run.begin_checkpoint(3) as checkpoint:
        checkpoint.attrs.update({"converged": True, "grid/spacing": 0.5})
        checkpoint.define("t", 2, "f4", dims="x", fill_value=-1, attrs={"units": "K"})[0] = 5
        for name, values in {"b": [True, False], "c": [1j, 2], "s": [b"ab", b"c"], "grid/u": ["é", ""]}.items():
            checkpoint.define(name, 2, np.asarray(values).dtype)[:] = values
    export_netcdf(run.open_checkpoint(), tmp_path / "output.nc")
    with netCDF4.Dataset(tmp_path / "output.nc") as root:
        assert (root.converged, root["grid"].spacing, root["t"].units, root["t"].dimensions) == (1, 0.5, "K", ("x",))
        actual = [root[name][:].tolist() for name in ["t", "b", "c", "grid/u"]]
        assert actual == [[5, None], [1, 0], [[0, 1], [2, 0]], ["é", ""]]
        assert netCDF4.chartostring(root["s"][:].data).tolist() == ["ab", "c"]


def test_failures_leave_no_output(run: epochstore.Run, tmp_path: Path) -> None:
    with netCDF4.Dataset(tmp_path / "input.nc", "w") as root:
        root.createEnumType("u1", "cloud", {"clear": 0})
    with pytest.raises(epochstore.InvalidArgumentError, match="cloud"):
        import_netcdf(tmp_path / "input.nc", run)
    assert not any(info.is_complete for info in run.list_checkpoints())
    with run.begin_checkpoint(0) as checkpoint:
        checkpoint.attrs["impedance"] = 1j
    with pytest.raises(epochstore.InvalidArgumentError, match="impedance"):
        export_netcdf(run.open_checkpoint(), tmp_path / "output.nc")
    assert [path.name for path in tmp_path.iterdir()] == ["input.nc"]


def test_command_line(run: epochstore.Run, tmp_path: Path, capsys: pytest.CaptureFixture[str]) -> None:
    output_path = tmp_path / "output.nc"
    assert main(["--pool", run.pool.path, "import-netcdf", str(SAMPLE_PATHS[0]), run.name, "--step", "4"]) == 0
    assert int(capsys.readouterr().out) == run.open_checkpoint(4).id
    export_command = ["export-netcdf", run.name, str(output_path), "--pool", run.pool.path]
    assert main(export_command) == 0
    assert describe_file(output_path) == describe_file(SAMPLE_PATHS[0])
    assert main(export_command) == 1
    assert "overwrite" in capsys.readouterr().err
    assert main([*export_command, "--overwrite", "--step", "4"]) == 0
