"""Exports of selected variables, and of a CDF-5 file in parts."""

from __future__ import annotations

import errno
import os
import shutil
import subprocess
import sys
from pathlib import Path
from typing import Any
from unittest import mock

import netCDF4
import numpy as np
import pytest

import epochstore
from epochstore import _cdf5_export
from epochstore.__main__ import main
from epochstore.netcdf import export_cdf5, export_netcdf, import_netcdf
from netcdf_support import SAMPLE_PATHS, describe_checkpoint, describe_file, describe_values

BLOCK_BYTES = 4096
VALUES = np.random.default_rng(1).random((7, 31, 23))


@pytest.fixture
def small_segments(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(_cdf5_export, "BLOCK_BYTES", BLOCK_BYTES)
    monkeypatch.setattr(_cdf5_export, "_SEGMENT_COUNT_MAX", 8)


@pytest.fixture
def path(tmp_path: Path) -> Path:
    (tmp_path / "output").mkdir()
    return tmp_path / "output" / "output.nc"


def write_checkpoint(run: epochstore.Run, step: int = 1) -> epochstore.Checkpoint:
    """`odd` leaves the elements of `field` unaligned, so that they cross the bounds of blocks."""
    with run.begin_checkpoint(step) as checkpoint:
        checkpoint.define("odd", 3, "u1", dims="n")[:] = 7
        checkpoint.define("field", VALUES.shape, "f8", dims=("z", "y", "x"))[:] = VALUES + step
    return run.open_checkpoint()


def check_file(path: Path, step: int = 1) -> None:
    with netCDF4.Dataset(path) as root:
        assert (root.data_model, root["odd"][:].tolist()) == ("NETCDF3_64BIT_DATA", [7] * 3)
        np.testing.assert_array_equal(root["field"][:], VALUES + step)
    assert [*path.parent.iterdir()] == [path]


def check_import(run: epochstore.Run, path: Path, original: epochstore.Checkpoint) -> None:
    subprocess.run(["ncvalidator", "-q", path], check=True)
    imported = run.open_checkpoint(id=import_netcdf(path, run, worker_count=1).id)
    assert describe_checkpoint(imported) == describe_checkpoint(original)


def count_leases(run: epochstore.Run) -> int:
    return sum(snapshot.name.startswith("reader-") for snapshot in run.list_snapshots())


@pytest.mark.usefixtures("small_segments")
def test_cdf5_file_keeps_every_type_and_name(run: epochstore.Run, path: Path) -> None:
    attributes = dict.fromkeys(["a/b", "a_b", "-a", "epochstore_step", "epochstore_record"], 1)
    attributes |= {"list": ["a", "b"], "no_texts": [], "blank": "", "nul": "a\0", "matrix": np.eye(2)}
    with run.begin_checkpoint(2**40) as checkpoint:
        checkpoint.attrs.update(attributes)
        for code in ["bool", "i1", "u1", "i2", "u2", "i4", "u4", "i8", "u8", "f2", "f4", "f8", "c8", "c16", "S1", "S5"]:
            values = np.resize([1, 0, 3], (3, 101)).astype(code)
            checkpoint.define(code, values.shape, code, dims=("y", "x"), attrs={"row": values[0, :3]})[:] = values
            checkpoint.define(f"scalar/{code}", (), code, attrs={"value": values[0, 0]})[()] = values[0, 2]
            checkpoint.define(f"empty_{code}", (0, 3), code, dims=("time", "y"))
            checkpoint.define(f"filled_{code}", 3, code, dims="x", fill_value=values[0, 2])[1] = values[0, 1]
        for name in ["a/b", "a_b", "/", "é" * 200]:
            checkpoint.define(name, 2, "f4", attrs=attributes, incremental=True)[:] = len(name)
    original = run.open_checkpoint()
    assert export_cdf5(original, path).is_complete
    with netCDF4.Dataset(path) as root:
        assert (root.list, root["scalar_i8"][...], root["filled_f4"][:].tolist()) == ("a\nb", 3, [None, 0, None])
    check_import(run, path, original)


@pytest.mark.usefixtures("small_segments")
@pytest.mark.parametrize("record_types", [[], ["i2"], ["i1", "f8", "i2"]])
@pytest.mark.parametrize("slab_length", [1, 1201])
def test_parts_reproduce_an_imported_file(
    run: epochstore.Run, path: Path, tmp_path: Path, record_types: list[str], slab_length: int
) -> None:
    values = np.random.default_rng(2).integers(-99, 99, (6000 // slab_length, slab_length))
    with netCDF4.Dataset(tmp_path / "input.nc", "w", format="NETCDF3_64BIT_DATA") as root:
        root.createDimension("time", None)
        root.createDimension("x", slab_length)
        for code in record_types:
            root.createVariable(code, code, ("time", "x"), fill_value=100)[:] = values
        root.createVariable("fixed", "i2", "x")[:] = values[0]
    original = run.open_checkpoint(id=import_netcdf(tmp_path / "input.nc", run, worker_count=1).id)
    assert [export_cdf5(original, path, part=(index, 3)).is_complete for index in (2, 0, 1)][-1]
    export_cdf5(original, tmp_path / "whole.nc", worker_count=1)
    assert path.read_bytes() == (tmp_path / "whole.nc").read_bytes()
    check_import(run, path, original)
    with netCDF4.Dataset(path, "a") as root:
        root.delncattr("epochstore_record")
    assert describe_file(path) == describe_file(tmp_path / "input.nc")


@pytest.mark.parametrize("has_variable", [False, True])
def test_cdf5_file_without_elements_is_valid(run: epochstore.Run, path: Path, has_variable: bool) -> None:
    with run.begin_checkpoint(1) as checkpoint:
        if has_variable:
            checkpoint.define("empty", (0, 3), "f4")
    export_cdf5(original := run.open_checkpoint(), path)
    check_import(run, path, original)


@pytest.mark.parametrize("sample_path", SAMPLE_PATHS[::4], ids=lambda path: path.name)
def test_sample_survives_as_cdf5(run: epochstore.Run, path: Path, sample_path: Path) -> None:
    original = run.open_checkpoint(id=import_netcdf(sample_path, run, worker_count=1).id)
    export_cdf5(original, path)
    check_import(run, path, original)


@pytest.mark.usefixtures("small_segments")
def test_parts_resume_with_another_count_and_outlast_retention(run: epochstore.Run, path: Path) -> None:
    run.set_retention(1)
    with write_checkpoint(run) as checkpoint:
        first = export_cdf5(checkpoint, path, part=(1, 2))
        assert (first.is_complete, export_cdf5(checkpoint, path, part=(1, 2)).written_bytes) == (False, 0)
    (data_path,) = path.parent.glob("output.nc.partial/*/data")
    # The error depends on the format of the last dataset that this process has created, in any test.
    netCDF4.Dataset("classic.nc", "w", format="NETCDF3_CLASSIC", diskless=True).close()
    with pytest.raises(OSError, match="Unknown file format"):
        netCDF4.Dataset(data_path)
    assert (path.exists(), count_leases(run)) == (False, 1)
    write_checkpoint(run, 2).close()
    with run.open_checkpoint(1) as checkpoint:
        states = [export_cdf5(checkpoint, path, part=(index, 20)) for index in range(20)]
    assert first.written_bytes + sum(state.written_bytes for state in states) == path.stat().st_size
    assert all(state.is_complete for state in states[10:])
    assert count_leases(run) == 0
    check_file(path)


@pytest.mark.usefixtures("small_segments")
def test_part_of_another_export_is_refused(run: epochstore.Run, path: Path) -> None:
    checkpoint, repeated = write_checkpoint(run), write_checkpoint(run)
    export_cdf5(checkpoint, path, part=(0, 2))
    for source, names in [(repeated, None), (checkpoint, ["field"])]:
        with pytest.raises(FileExistsError, match="not the unfinished export"):
            export_cdf5(source, path, variables=names, part=(1, 2), overwrite=True)
    assert export_cdf5(checkpoint, path, part=(1, 2)).is_complete
    with pytest.raises(FileExistsError, match="overwrite is not set"):
        export_cdf5(repeated, path)
    later = write_checkpoint(run, 2)
    assert not export_cdf5(later, path, part=(0, 2), overwrite=True).is_complete
    assert describe_values(netCDF4.Dataset(path)["field"][:]) == describe_values(VALUES + 1)
    assert export_cdf5(later, path, overwrite=True).is_complete
    check_file(path, 2)


@pytest.mark.usefixtures("small_segments")
@pytest.mark.parametrize("function_name", ["pwrite", "fdatasync", "fsync"])
def test_repetition_finishes_after_any_failed_call(run: epochstore.Run, path: Path, function_name: str) -> None:
    def call_or_fail(*arguments: Any) -> Any:
        if patched.call_count == failing_count:
            if function_name == "fdatasync":
                # A failed writeback may lose the last write.
                descriptor, data, offset = writes.call_args.args
                os.pwrite(descriptor, bytes(len(data)), offset)
            raise OSError(errno.ENOSPC, "injected")
        return original(*arguments)

    checkpoint, original, failing_count, is_complete = write_checkpoint(run), getattr(os, function_name), 0, False
    while not is_complete:
        failing_count += 1
        with (
            mock.patch.object(os, "pwrite", wraps=os.pwrite) as writes,
            mock.patch.object(os, function_name, side_effect=call_or_fail) as patched,
        ):
            try:
                export_cdf5(checkpoint, path, worker_count=1)
            except OSError as error:
                assert error.strerror == "injected"
            else:
                assert patched.call_count < failing_count, "the export has hidden the failure"
        is_complete = patched.call_count < failing_count
        assert export_cdf5(checkpoint, path).is_complete
        check_file(path)
        path.unlink()
    assert (failing_count > 4, count_leases(run)) == (True, 1)


@pytest.mark.usefixtures("small_segments")
def test_part_does_not_record_segments_in_a_later_directory(run: epochstore.Run, path: Path) -> None:
    def replace_directory(_descriptor: int) -> None:
        if sync.call_count == 1:
            shutil.rmtree(f"{path}.partial")
            export_cdf5(checkpoint, path, part=(1, 2))

    checkpoint = write_checkpoint(run)
    with mock.patch.object(os, "fdatasync", side_effect=replace_directory) as sync, pytest.raises(FileNotFoundError):
        export_cdf5(checkpoint, path, part=(0, 2), worker_count=1)
    assert export_cdf5(checkpoint, path).written_bytes > BLOCK_BYTES
    check_file(path)


@pytest.mark.usefixtures("small_segments")
def test_truncated_data_is_refused(run: epochstore.Run, path: Path) -> None:
    export_cdf5(checkpoint := write_checkpoint(run), path, part=(0, 2))
    os.truncate(*path.parent.glob("*/*/data"), BLOCK_BYTES)
    with pytest.raises(OSError, match="repeat all parts"):
        export_cdf5(checkpoint, path)


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"variables": ["label"]}, "strings of variable 'label'"),
        ({"variables": ["empty"]}, r"'empty' with shape=\(2, 0\)"),
        ({"variables": ["huge"]}, f"have {2**63};"),
        ({"variables": ["huge_record"]}, f"have {2**63};"),
        ({"variables": ["empty", "absent"]}, r"no variables \['absent'\]"),
        ({"variables": "label"}, "not a list"),
        ({"variables": [], "part": (2, 2)}, "part 2/2"),
    ],
)
def test_refusal_leaves_no_file(run: epochstore.Run, path: Path, options: dict[str, Any], message: str) -> None:
    with run.begin_checkpoint(0) as checkpoint:
        checkpoint.define("label", 1, str)[0] = "a"
        checkpoint.define("empty", (2, 0), "f4")
        checkpoint.define("huge", 2**62, "i2", fill_value=0)
        checkpoint.define("huge_record", (0, 2**31, 2**31), "i2")
    with pytest.raises(epochstore.Error, match=message):
        export_cdf5(run.open_checkpoint(), path, **options)
    assert [*path.parent.iterdir()] == []


@pytest.mark.parametrize("data_model", ["NETCDF3_CLASSIC", "NETCDF4"])
def test_selection_keeps_the_structure_of_an_import(run: epochstore.Run, tmp_path: Path, data_model: str) -> None:
    for file_name, names in [("all.nc", "abc"), ("expected.nc", "ac")]:
        with netCDF4.Dataset(tmp_path / file_name, "w", format=data_model) as root:
            root.title = "title"
            for name in names:
                root.createDimension(name, None if name == "a" else 2)
                root.createVariable(name, "f4", name, zlib=data_model == "NETCDF4", fill_value=9)[:2] = ord(name)
    original = run.open_checkpoint(id=import_netcdf(tmp_path / "all.nc", run, worker_count=1).id)
    export_netcdf(original, tmp_path / "selection.nc", variables=["c", "a", "c"])
    assert describe_file(tmp_path / "selection.nc") == describe_file(tmp_path / "expected.nc")


@pytest.mark.parametrize("export", [export_netcdf, export_cdf5])
@pytest.mark.parametrize("names", [["g/point.x"], ["g/point.x", "g/point.y"], ["g/surface"], []])
def test_selection_of_members_is_restored(
    run: epochstore.Run, path: Path, tmp_path: Path, export: Any, names: list[str]
) -> None:
    point_type = np.dtype([("x", "i1"), ("y", "f8")], align=True)
    with netCDF4.Dataset(tmp_path / "input.nc", "w") as root:
        group = root.createGroup("g")
        group.createDimension("n", None)
        group.createVariable("point", group.createCompoundType(point_type, "point_t"), "n")[0] = (1, 2.5)
        group.createVariable("surface", group.createEnumType("u1", "surface_t", {"sea": 0, "land": 1}), "n")[0] = 1
    original = run.open_checkpoint(id=import_netcdf(tmp_path / "input.nc", run, worker_count=1).id)
    export(original, path, variables=names)
    imported = run.open_checkpoint(id=import_netcdf(path, run, worker_count=1).id)
    assert {name: [*imported[name][:]] for name in imported} == {name: [*original[name][:]] for name in names}


def test_concurrent_commands_write_one_file(
    run: epochstore.Run, path: Path, capsys: pytest.CaptureFixture[str]
) -> None:
    write_checkpoint(run).close()
    command = ["--pool", run.pool.path, "export-netcdf", run.name, str(path), "--variables", "odd", "field"]
    assert main([*command, "--part", "0/2"]) == 1
    assert "--step or --id" in capsys.readouterr().err
    parts = [
        [sys.executable, "-m", "epochstore", *command, "--step", "1", "--part", f"{index}/2"] for index in (0, 1, 1)
    ]
    assert [process.wait() for process in [*map(subprocess.Popen, parts)]] == [0] * 3
    assert (main([*command, "--cdf5"]), capsys.readouterr().out) == (0, f"{path} is complete\n")
    assert count_leases(run) == 0
    check_file(path)
