"""Enum, Boolean, complex and flat compound variables must import with their values.

A compound may become one structured variable, or one variable per member whose name contains both names.
Kind: an ordinary input is refused.
"""

import h5py
import netCDF4
import numpy

from epochstore.netcdf import import_netcdf
from support import assert_equal, assert_true, capture_refusal, run_case


def read_member(checkpoint, member_name):
    if "samples" in checkpoint:
        return checkpoint["samples"][:][member_name]
    (name,) = [name for name in checkpoint if name.startswith("samples") and name.endswith(member_name)]
    return checkpoint[name][:]


def read_values(checkpoint, label):
    if label == "compound":
        return list(zip(read_member(checkpoint, "number").tolist(), read_member(checkpoint, "depth").tolist()))
    if label == "complex" and "samples" not in checkpoint:
        return (read_member(checkpoint, "r") + 1j * read_member(checkpoint, "i")).tolist()
    return checkpoint["samples"][:].tolist()


def check_behaviour(pool):
    expected = {"enum": [0, 1], "bool": [True, False], "complex": [1j, 2], "compound": [(1, 0.5), (2, 1.5)]}
    with netCDF4.Dataset("enum.nc", "w") as dataset:
        dataset.createDimension("x", 2)
        surface_type = dataset.createEnumType("u1", "surface_t", {"sea": 0, "land": 1})
        dataset.createVariable("samples", surface_type, "x")[:] = numpy.array(expected["enum"], "u1")
    with netCDF4.Dataset("compound.nc", "w") as dataset:
        dataset.createDimension("x", 2)
        records = numpy.array(expected["compound"], [("number", "i4"), ("depth", "f4")])
        dataset.createVariable("samples", dataset.createCompoundType(records.dtype, "sample_t"), "x")[:] = records
    for label in ("bool", "complex"):
        with h5py.File(f"{label}.nc", "w") as file:
            file["samples"] = expected[label]
    refusals = {}
    for label, values in expected.items():
        run = pool.open_run(label)
        if refusal := capture_refusal(lambda: import_netcdf(f"{label}.nc", run)):
            refusals[label] = str(refusal)[:100]
        else:
            assert_equal(read_values(run.open_checkpoint(), label), values, f"{label} values")
    assert_true(not refusals, f"refused imports: {refusals}")
    return f"types {list(expected)} import with their values"


if __name__ == "__main__":
    run_case(check_behaviour)
