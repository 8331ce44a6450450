"""An export must keep the values of a variable that has the attribute least_significant_digit.

Kind: a library interprets an attribute and changes the data.
"""

import netCDF4
import numpy

from epochstore.netcdf import export_netcdf, import_netcdf
from support import assert_equal, run_case


def check_behaviour(pool):
    run, values = pool.open_run(), numpy.array([273.149, 0.0123, 288.777], "f4")
    with netCDF4.Dataset("input.nc", "w") as dataset:
        dataset.createDimension("x", 3)
        dataset.createVariable("air", "f4", "x")[:] = values
        dataset["air"].setncattr("least_significant_digit", numpy.int16(1))
    import_netcdf("input.nc", run)
    export_netcdf(run.open_checkpoint(), "output.nc")
    with netCDF4.Dataset("output.nc") as dataset:
        assert_equal(dataset["air"][:].tolist(), values.tolist(), "exported values")
        assert_equal(dataset["air"].getncattr("least_significant_digit"), 1, "least_significant_digit")
    return "the values and the attribute are unchanged"


if __name__ == "__main__":
    run_case(check_behaviour)
