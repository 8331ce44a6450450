"""to_netcdf of an imported dataset must keep the unlimited dimension and the compression of the original file.

Kind: the xarray backend differs from xarray's NetCDF backend.
"""

import netCDF4
import numpy
import xarray

from epochstore.netcdf import import_netcdf
from support import assert_equal, assert_true, run_case


def check_behaviour(pool):
    run = pool.open_run()
    source = xarray.Dataset({"a": (("time", "x"), numpy.ones((50, 1000)))})
    source.to_netcdf("input.nc", unlimited_dims=["time"], encoding={"a": {"zlib": True}})
    import_netcdf("input.nc", run)
    xarray.open_dataset(run.open_checkpoint(), engine="epochstore").to_netcdf("output.nc")
    with netCDF4.Dataset("output.nc") as dataset:
        actual = dataset.dimensions["time"].isunlimited(), dataset["a"].filters()["zlib"]
    assert_equal(actual, (True, True), "(is_unlimited, is_compressed)")
    assert_true(xarray.load_dataset("output.nc").equals(source), "the output has wrong values")
    return "the encoding is kept"


if __name__ == "__main__":
    run_case(check_behaviour)
