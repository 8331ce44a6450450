"""A classic file whose int16 variable has a float64 NaN _FillValue must export with its values, unless import refuses.

Kind: the writer accepts metadata that the export cannot use, and the export's error path crashes.
"""

from pathlib import Path

import netCDF4
import numpy

from epochstore.netcdf import import_netcdf
from support import assert_equal, assert_true, capture_refusal, describe_process, run_case, run_python


def check_behaviour(pool):
    run, path = pool.open_run(), Path("input.nc")
    with netCDF4.Dataset(path, "w", format="NETCDF3_64BIT_OFFSET") as dataset:
        dataset.createDimension("x", 2)
        dataset.createVariable("z", "i2", "x")[:] = [0, 2]
        dataset["z"].xFillValue = numpy.nan
    # Old NetCDF libraries wrote this attribute, and current ones refuse to.
    path.write_bytes(path.read_bytes().replace(b"xFillValue", b"_FillValue"))
    if refusal := capture_refusal(lambda: import_netcdf(path, run)):
        assert_true("_FillValue" in str(refusal), f"the refusal does not name _FillValue: {refusal}")
        return f"refused: {refusal}"
    result = run_python("-m", "epochstore", "export-netcdf", "run", "output.nc")
    assert_true(result.returncode == 0, f"export: {describe_process(result)}")
    with netCDF4.Dataset("output.nc") as dataset:
        assert_equal(dataset["z"][:].tolist(), [0, 2], "exported values")
    return "the file exports with its values"


if __name__ == "__main__":
    run_case(check_behaviour)
