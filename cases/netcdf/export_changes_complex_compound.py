"""Exporting an imported NetCDF-4 file must restore a compound type whose members are `r` and `i`.

The netCDF4 package stores complex numbers like this. The control names the members `a` and `b`.
Promise: NC5 (an export of an import restores dimensions and types). Kind: plain use. h5py reads the type as complex.
"""

import netCDF4
import numpy

from epochstore.netcdf import export_netcdf, import_netcdf
from support import IS_CONTROL, assert_equal, run_case


def describe_file(path):
    with netCDF4.Dataset(path) as file:
        return list(file.cmptypes), file["spectrum"].dimensions, file["spectrum"][:].tolist()


def check_behaviour(pool):
    dtype = numpy.dtype([(name, "f8") for name in ("ab" if IS_CONTROL else "ri")])
    with netCDF4.Dataset("input.nc", "w") as file:
        file.createDimension("x", 1)
        file.createVariable("spectrum", file.createCompoundType(dtype, "pair"), "x")[:] = numpy.array([(1, 2)], dtype)
    run = pool.open_run()
    import_netcdf("input.nc", run)
    with run.open_checkpoint() as checkpoint:
        export_netcdf(checkpoint, "output.nc")
    assert_equal(describe_file("output.nc"), describe_file("input.nc"), "types, dimensions and values of the export")
    return "the compound type is restored"


if __name__ == "__main__":
    run_case(check_behaviour)
