"""An imported HDF5 file with a big-endian complex dataset must be exportable. In the control it is little-endian.

Promises: NC5; docs/use/netcdf-and-xarray.md: complex numbers get a last dimension for their parts, or their named type.
Kind: plain use. With a named type, the export asks the NetCDF library for the byte order of a compound variable.
"""

import os

import h5py
import numpy

from epochstore.netcdf import export_netcdf, import_netcdf
from support import assert_equal, assert_success, run_case

VALUES = numpy.array([1 + 2j, 3 + 4j], "<c16" if os.environ.get("CASE_CONTROL") == "1" else ">c16")


def check_behaviour(pool):
    with h5py.File("input.h5", "w") as file:
        file["complex_type"] = VALUES.dtype
        file.create_dataset("spectrum", data=VALUES, dtype=file["complex_type"])
    run = pool.open_run()
    import_netcdf("input.h5", run, worker_count=1)
    with run.open_checkpoint() as checkpoint, assert_success("the export"):
        export_netcdf(checkpoint, "output.nc", worker_count=1)
    with h5py.File("output.nc") as file:
        assert_equal(file["spectrum"][:].astype("c16").tolist(), VALUES.tolist(), "exported values")
    return "the export has the values"


if __name__ == "__main__":
    run_case(check_behaviour)
