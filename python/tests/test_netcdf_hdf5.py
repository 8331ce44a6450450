"""Imports of HDF5 files that the NetCDF library misreads."""

from __future__ import annotations

from collections.abc import Callable
from pathlib import Path

import h5py
import numpy as np
import pytest

import epochstore
from epochstore.netcdf import export_netcdf, import_netcdf
from netcdf_support import describe_values
from test_netcdf import check_archive, check_xarray_view

UNSUPPORTED_ITEMS: dict[str, Callable[[h5py.File], object]] = {
    "opaque": lambda file: file.create_dataset("item", 2, "V8"),
    "long_double": lambda file: file.create_dataset("item", 2, np.longdouble),
    "ragged": lambda file: file.create_dataset("item", 2, h5py.vlen_dtype("i4")),
    "reference_attribute": lambda file: file.attrs.create("item", file.ref),
    "null_dataspace": lambda file: file.create_dataset("item", data=h5py.Empty("f4")),
    "cycle": lambda file: file.update(item=h5py.SoftLink("/")),
    "dangling_link": lambda file: file.update(item=h5py.ExternalLink("missing.h5", "/data")),
    "virtual": lambda file: file.create_virtual_dataset("item", h5py.VirtualLayout((2,), "f4")),
    "corrupt_chunk": lambda file: file.create_dataset("item", 2, "f4", compression=1).id.write_direct_chunk((0,), b"?"),
}


@pytest.mark.parametrize("kind", UNSUPPORTED_ITEMS)
def test_unsupported_item_is_refused_by_name(run: epochstore.Run, tmp_path: Path, kind: str) -> None:
    with h5py.File(tmp_path / "input.h5", "w") as file:
        file["first"] = [1, 2]
        UNSUPPORTED_ITEMS[kind](file)
    with pytest.raises(epochstore.InvalidArgumentError, match="item'"):
        import_netcdf(tmp_path / "input.h5", run)
    assert not any(info.is_complete for info in run.list_checkpoints())


def test_types_and_shapes_that_netcdf_lacks_are_exact(run: epochstore.Run, tmp_path: Path) -> None:
    expected = {
        "half": np.float16([1.5, 2]),
        "mask": np.array([True, False]),
        "wave": np.complex64([1j, 2]),
        "names": np.array([b"abc", b"d"]),
        "longer": np.arange(5),
        "shorter": np.arange(2),
        "scale": np.arange(3),
    }
    record_type = [("id", ">i4"), ("name", h5py.string_dtype()), ("flags", "?", (2,))]
    with h5py.File(tmp_path / "input.h5", "w") as file:
        for name, values in expected.items():
            file.create_dataset(name, data=values, compression="lzf").attrs["values"] = values
        file["scale"].make_scale()
        for name in ["longer", "shorter"]:
            file[name].dims[0].attach_scale(file["scale"])
            expected[f"extensible/{name}"] = expected[name]
            file.create_dataset(f"extensible/{name}", data=expected[name], maxshape=(None,))
        file["records"] = np.array([(7, "é", [True, False])], record_type)
        file.attrs.update({"m/s": 2.5, "record": file["records"][0]})
        file.create_dataset("vectors", 2, np.dtype(("f4", (3,))))[...] = np.ones((2, 3), "f4")
    expected |= {"records.id": np.int32([7]), "records.name": np.array(["é"], object)}
    expected |= {"records.flags": np.array([[True, False]]), "vectors": np.ones((2, 3), "f4")}
    import_netcdf(tmp_path / "input.h5", run)
    actual = {name: describe_values(variable[...]) for name, variable in run.open_checkpoint().items()}
    assert actual == {name: describe_values(values) for name, values in expected.items()}
    assert [run.open_checkpoint().attrs[name] for name in ["m%2Fs", "record.name"]] == [2.5, "é"]
    check_archive(run, tmp_path / "archive.nc")


def test_xarray_sees_the_anonymous_dimensions_of_the_original(run: epochstore.Run, tmp_path: Path) -> None:
    with h5py.File(tmp_path / "input.h5", "w") as file:
        file.update({"square": np.eye(3), "row": np.ones(3), "inner/v": np.ones((2, 3)), "names": np.array([b"ab"])})
    import_netcdf(tmp_path / "input.h5", run)
    check_xarray_view(run, tmp_path / "input.h5")


def test_null_string_attribute_stays_null(run: epochstore.Run, tmp_path: Path) -> None:
    string_type, pointers = h5py.h5t.py_create(h5py.string_dtype(), logical=True), np.ones(1, np.uintp)
    with h5py.File(tmp_path / "input.h5", "w") as file:
        h5py.h5a.create(file.id, b"note", string_type, h5py.h5s.create_simple((1,))).close()
    import_netcdf(tmp_path / "input.h5", run)
    export_netcdf(run.open_checkpoint(), tmp_path / "output.nc")
    with h5py.File(tmp_path / "output.nc") as file:
        file.attrs.get_id("note").read(pointers, mtype=string_type)
    assert pointers[0] == 0
