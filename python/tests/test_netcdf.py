"""NetCDF import and export."""

from __future__ import annotations

import ctypes
import json
import pickle
import signal
import subprocess
import sys
import tracemalloc
from collections.abc import Callable
from pathlib import Path
from typing import Any

import netCDF4
import numpy as np
import pytest
import xarray

import epochstore
from epochstore import netcdf
from epochstore.__main__ import main
from epochstore._netcdf_worker import Worker
from epochstore.netcdf import export_netcdf, import_netcdf
from netcdf_support import LIBRARY, SAMPLE_PATHS, describe_checkpoint, describe_file


def check_round_trip(run: epochstore.Run, path: Path, output_directory: Path) -> None:
    import_netcdf(path, run)
    export_netcdf(run.open_checkpoint(), output_directory / "exported.nc")
    assert describe_file(output_directory / "exported.nc") == describe_file(path)


def check_xarray_view(run: epochstore.Run, path: Path) -> None:
    with xarray.open_datatree(path) as expected, xarray.open_datatree(run.open_checkpoint()) as actual:
        xarray.testing.assert_identical(actual, expected)
        assert actual.encoding["unlimited_dims"] == expected.encoding["unlimited_dims"]
        for name, variable in expected.variables.items():
            for key in ["dtype", "zlib", "complevel", "shuffle", "contiguous", "chunksizes", "least_significant_digit"]:
                assert actual[name].encoding.get(key) == variable.encoding.get(key), (name, key)


def test_all_samples_are_found() -> None:
    assert len(SAMPLE_PATHS) == 15


@pytest.mark.filterwarnings("ignore::xarray.SerializationWarning")
@pytest.mark.parametrize("path", SAMPLE_PATHS, ids=lambda path: path.name)
def test_iris_sample_survives(run: epochstore.Run, path: Path, tmp_path: Path) -> None:
    check_round_trip(run, path, tmp_path)
    check_xarray_view(run, path)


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
        for name, options in {"x": {"shuffle": False}, "shuffled": {"endian": "big"}}.items():
            deflated = root.createVariable(name, "f4", ("time", "x"), zlib=True, chunksizes=(2, 9), **options)
            deflated[:7] = np.arange(350).reshape(7, 50)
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
    import_netcdf(tmp_path / "input.nc", run, worker_count=3)
    export_netcdf(run.open_checkpoint(), tmp_path / "parallel.nc", worker_count=3)
    assert (tmp_path / "parallel.nc").read_bytes() == (tmp_path / "input.nc").read_bytes()

    def call_as_worker(_worker: Worker, function: Callable[..., object], *arguments: object) -> object:
        with monkeypatch.context() as patch:
            patch.setattr("epochstore._process._state.writer_id", 0)
            return function(*pickle.loads(pickle.dumps(arguments)))

    # tracemalloc sees only this process.
    monkeypatch.setattr(Worker, "call_function", call_as_worker)
    tracemalloc.start()
    import_netcdf(tmp_path / "input.nc", run, worker_count=1)
    export_netcdf(run.open_checkpoint(), tmp_path / "output.nc", worker_count=1)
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


def test_import_fences_another_job_only_on_request(run: epochstore.Run, capsys: pytest.CaptureFixture[str]) -> None:
    command = ["--pool", run.pool.path, "import-netcdf", str(SAMPLE_PATHS[0]), run.name, "--workers", "1"]
    assert [main(command), main(command)] == [0, 0]
    with run.begin_checkpoint(1):
        assert main(command) == 1
    assert main(command) == 1
    assert "--take-over" in capsys.readouterr().err
    run.begin_checkpoint(2).commit()
    assert main([*command, "--take-over"]) == 0
    with pytest.raises(epochstore.FencedError):
        run.begin_checkpoint(3)


def test_command_line(run: epochstore.Run, tmp_path: Path, capsys: pytest.CaptureFixture[str]) -> None:
    output_path = tmp_path / "output.nc"
    assert main(["--pool", run.pool.path, "import-netcdf", str(SAMPLE_PATHS[0]), run.name, "--step", "4"]) == 0
    assert int(capsys.readouterr().out) == run.open_checkpoint(4).id
    export_command = ["export-netcdf", run.name, str(output_path), "--pool", run.pool.path]
    assert main(export_command) == 0
    assert import_netcdf(output_path, run).step == 4
    with netCDF4.Dataset(output_path, "a") as root:
        root.delncattr("epochstore_step")
    assert describe_file(output_path) == describe_file(SAMPLE_PATHS[0])
    assert main(export_command) == 1
    assert "overwrite" in capsys.readouterr().err
    assert main([*export_command, "--overwrite", "--step", "4"]) == 0


@pytest.mark.parametrize("data_model", ["NETCDF3_CLASSIC", "NETCDF3_64BIT_OFFSET", "NETCDF3_64BIT_DATA", "NETCDF4"])
@pytest.mark.parametrize("record_types", [["i2"], ["i1", "f4"]])
def test_truncated_file_is_refused(
    run: epochstore.Run, tmp_path: Path, data_model: str, record_types: list[str]
) -> None:
    path = tmp_path / "input.nc"
    with netCDF4.Dataset(path, "w", format=data_model) as root:
        root.createDimension("time", None)
        root.createDimension("x", 3)
        root.createVariable("fixed", "i2", "x")[:] = [1, 2, 3]
        for code in record_types:
            root.createVariable(code, code, ("time", "x"))[:4] = np.arange(12).reshape(4, 3)
    check_round_trip(run, path, tmp_path)
    contents, checkpoints = path.read_bytes(), run.list_checkpoints()
    for length in [len(contents) - 1, 40]:
        path.write_bytes(contents[:length])
        with pytest.raises(epochstore.InvalidArgumentError, match=r"cannot import .*input\.nc"):
            import_netcdf(path, run)
    assert run.list_checkpoints() == checkpoints


@pytest.mark.filterwarnings("ignore::xarray.SerializationWarning")
@pytest.mark.parametrize("data_model", ["NETCDF3_CLASSIC", "NETCDF4_CLASSIC", "NETCDF4"])
def test_no_attribute_is_interpreted(run: epochstore.Run, tmp_path: Path, data_model: str) -> None:
    variables = {
        "quantized": (np.float32([273.149, 0.0123]), {"least_significant_digit": 1}),
        "rounded": (np.float32([273.149, 0.0123]), {"_QuantizeBitRoundNumberOfSignificantBits": np.int32(2)}),
        "packed": (np.int16([-3, 7]), {"scale_factor": 0.1, "add_offset": 5.0, "_Unsigned": "true", "valid_max": 1}),
        "letters": (np.array([b"a", b"\xe9"]), {"_Encoding": "latin-1"}),
        "nan_fill": (np.int16([0, 2]), {"before": 1, "fill": np.nan, "after": 2}),
        "wide_fill": (np.float32([1e20, 2]), {"fill": 1e20}),
    }
    with netCDF4.Dataset(tmp_path / "input.nc", "w", format=data_model) as root:
        root.createDimension("x", 2)
        for name, (values, attributes) in variables.items():
            root.createVariable(name, values.dtype, "x")[:] = values
            root[name].setncatts(attributes)
        LIBRARY.nc_redef(root._grpid)
        for name in ["nan_fill", "wide_fill"]:
            root[name].renameAttribute("fill", "_FillValue")
    check_round_trip(run, tmp_path / "input.nc", tmp_path)
    check_xarray_view(run, tmp_path / "input.nc")


def test_user_defined_types_survive(run: epochstore.Run, tmp_path: Path) -> None:
    point_type = np.dtype([("x", "i1"), ("y", "f8")], align=True)
    track_type = np.dtype([("id", "i2"), ("start", point_type), ("depths", "f4", (3,))], align=True)
    with netCDF4.Dataset(tmp_path / "input.nc", "w") as root:
        root.createDimension("n", 2)
        surface_type = root.createEnumType("u1", "surface_t", {"sea": 0, "land": 1, "missing": 9})
        root.createVariable("surface", surface_type, "n", fill_value=9)[0] = 1
        root.createCompoundType(point_type, "point_t")
        tracks = root.createVariable("tracks", root.createCompoundType(track_type, "track_t"), "n")
        tracks[:] = np.array([(1, (2, 0.5), [3, 4, 5]), (6, (7, 1.5), [8, 9, 10])], track_type)
    check_round_trip(run, tmp_path / "input.nc", tmp_path)
    check_xarray_view(run, tmp_path / "input.nc")
    checkpoint = run.open_checkpoint()
    assert (checkpoint["tracks.start.y"][1], checkpoint["tracks.depths"][1, 2]) == (1.5, 10)


def test_zstandard_variable_is_imported(run: epochstore.Run, tmp_path: Path) -> None:
    with netCDF4.Dataset(tmp_path / "input.nc", "w") as root:
        root.createDimension("x", 1000)
        root.createVariable("v", "i4", "x", compression="zstd")[:] = np.arange(1000)
    import_netcdf(tmp_path / "input.nc", run)
    assert run.open_checkpoint()["v"][:].tolist() == list(range(1000))


def check_archive(run: epochstore.Run, path: Path) -> None:
    """Check that xarray decodes an export like the checkpoint, and that an import restores the checkpoint."""
    original = run.open_checkpoint()
    export_netcdf(original, path)
    exported, direct = xarray.open_groups(path, auto_complex=True), xarray.open_groups(original)
    assert exported.keys() == direct.keys()
    for group_path, dataset in exported.items():
        xarray.testing.assert_equal(direct[group_path], dataset)
    assert describe_checkpoint(run.open_checkpoint(id=import_netcdf(path, run).id)) == describe_checkpoint(original)


def test_archive_keeps_every_type(run: epochstore.Run, tmp_path: Path) -> None:
    with run.begin_checkpoint(2**40) as checkpoint:
        checkpoint.attrs.update({"list": ["a"], "no_texts": [], "blank": "", "nul": "a\0", "matrix": np.eye(2)})
        for code in ["bool", "i1", "u2", "i8", "u8", "f2", "f4", "f8", "c8", "c16", "S1", "S5", "U5", "O"]:
            values = np.array(["1", "0", "3"] if code == "O" else [1, 0, 3]).astype(code)
            attributes = {"scalar": values[0], "single": values[:1], "several": values}
            checkpoint.define(code, 3, code, dims="x", attrs=attributes)[:] = values
            checkpoint.define(f"scalar_{code}", (), code)[()] = values[2]
            checkpoint.define(f"empty_{code}", (0, 3), code)
            checkpoint.define(f"filled_{code}", 3, code, dims="x", fill_value=values[2])[1] = values[1]
            checkpoint.define(f"marked_{code}", 3, code, dims="x", attrs={"_FillValue": values[1]})[0] = values[0]
        checkpoint.define("total", 2, "f4", incremental=True)[:] = 7
    check_archive(run, tmp_path / "archive.nc")


def test_archive_keeps_every_name(run: epochstore.Run, tmp_path: Path) -> None:
    names = [
        "a",
        "/a",
        "a/b",
        "a//b",
        "a/",
        "/",
        "-a",
        "_-a",
        "u\u0304",
        "\u016b",
        "tab\t",
        "end ",
        "..",
        "é" * 200,
        "x",
    ]
    attributes = dict.fromkeys([*names, "NAME", "_NCProperties", "epochstore_step", "epochstore_record"], 1)
    with run.begin_checkpoint(-3) as checkpoint:
        checkpoint.attrs.update(attributes)
        for index, name in enumerate([*names, "x/y", "_nc4_non_coord_q"]):
            checkpoint.define(name, (index + 1, 2), "i4", dims=("x", "-y/z"), attrs=attributes)[:] = index
    check_archive(run, tmp_path / "archive.nc")


def test_edited_archive_is_imported_as_it_is(run: epochstore.Run, tmp_path: Path) -> None:
    with run.begin_checkpoint(5) as checkpoint:
        checkpoint.define("weight", 1, "f2")[:] = 1
    export_netcdf(run.open_checkpoint(), tmp_path / "archive.nc")
    with netCDF4.Dataset(tmp_path / "archive.nc", "a") as root:
        root["weight"][:] = 1e6
    with pytest.raises(epochstore.InvalidArgumentError, match=r"'weight'.*float16"):
        import_netcdf(tmp_path / "archive.nc", run)
    with netCDF4.Dataset(tmp_path / "archive.nc", "a") as root:
        root["weight"].units = "g"
    assert import_netcdf(tmp_path / "archive.nc", run).step == 5
    assert (run.open_checkpoint()["weight"][0], run.open_checkpoint()["weight"].attrs) == (1e6, {"units": "g"})


def test_manifest_of_version_1_is_exported(run: epochstore.Run, tmp_path: Path) -> None:
    forms = {"string_names": [], "trailing_nul_counts": {}}
    variables = {"v": {"dimension_paths": ["x"], "storage": None, "text_forms": forms}}
    group = {"dimensions": {"x": {"length": 2, "is_unlimited": True}}, "variables": variables, "text_forms": forms}
    with run.begin_checkpoint(0) as checkpoint:
        checkpoint.attrs["/netcdf"] = json.dumps({"version": 1, "data_model": "NETCDF3_CLASSIC", "groups": {"": group}})
        checkpoint.define("v", 2, "i2", dims="x")[:] = [3, 4]
    export_netcdf(run.open_checkpoint(), tmp_path / "output.nc")
    with netCDF4.Dataset(tmp_path / "output.nc") as root:
        actual = root.data_model, root.dimensions["x"].isunlimited(), root["v"][:].tolist()
    assert actual == ("NETCDF3_CLASSIC", True, [3, 4])


def test_copied_manifest_hides_no_variable(run: epochstore.Run, tmp_path: Path) -> None:
    xarray.Dataset({"initial": ("x", [1, 2])}).to_netcdf(tmp_path / "input.nc")
    import_netcdf(tmp_path / "input.nc", run)
    with run.begin_checkpoint(1) as checkpoint:
        checkpoint.attrs.update(run.open_checkpoint().attrs)
        checkpoint.define("initial", 2, "i8", dims="x")[:] = 3
        checkpoint.define("added", 2, "i8", dims="x")[:] = 4
    export_netcdf(run.open_checkpoint(), tmp_path / "output.nc")
    assert xarray.load_dataset(tmp_path / "output.nc")["added"].values.tolist() == [4, 4]


@pytest.mark.parametrize("dtype", [str, "U3"])
def test_refused_export_leaves_no_file(run: epochstore.Run, tmp_path: Path, dtype: Any) -> None:
    with run.begin_checkpoint(0) as checkpoint:
        checkpoint.define("label", 1, dtype)[0] = "a\0b"
    (tmp_path / "output.nc").write_text("previous")
    with pytest.raises(epochstore.InvalidArgumentError, match=r"'label'.*NUL"):
        export_netcdf(run.open_checkpoint(), tmp_path / "output.nc", overwrite=True)
    assert [path.read_text() for path in tmp_path.iterdir()] == ["previous"]


def test_write_error_leaves_no_file(run: epochstore.Run, tmp_path: Path) -> None:
    with run.begin_checkpoint(0) as checkpoint:
        checkpoint.define("v", 1 << 18, "f8")[:] = 1
    command = ["sh", "-c", 'ulimit -f 512; exec "$@"', "sh", sys.executable, "-m", "epochstore", "export-netcdf"]
    result = subprocess.run([*command, run.name, tmp_path / "output.nc", "--pool", run.pool.path], capture_output=True)
    assert (result.returncode, result.stderr[:20], list(tmp_path.iterdir())) == (1, b"error: cannot export", [])


def test_death_of_a_worker_is_an_error() -> None:
    with Worker() as worker, pytest.raises(epochstore.Error, match="signal 9"):
        worker.call_function(signal.raise_signal, signal.SIGKILL)


def test_worker_removes_the_partial_file_of_a_dead_parent(tmp_path: Path) -> None:
    (tmp_path / "partial").mkdir()
    script = "import os, sys; from epochstore._netcdf_worker import Worker; worker = Worker(sys.argv[1]); os._exit(0)"
    # The call returns when the worker has closed the standard error that it inherited.
    subprocess.run([sys.executable, "-c", script, tmp_path / "partial"], capture_output=True, check=True)
    assert list(tmp_path.iterdir()) == []
