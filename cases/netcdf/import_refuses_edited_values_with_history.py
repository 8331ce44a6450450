"""An exported file must be imported with its values after a tool has edited a string and added a `history` attribute.

c6b619c documents that it takes such a file as it is, and does so. In the control the new string fits the checkpoint's type.
Promises: NC1, NC7. Kind: plain use. The export record now applies despite the attribute, and refuses the longer string.
"""

import netCDF4
import numpy

from epochstore.netcdf import export_netcdf, import_netcdf
from support import IS_CONTROL, assert_equal, assert_success, run_case


def check_behaviour(pool):
    source, target, name = pool.open_run(), pool.open_run("target"), "Rome" if IS_CONTROL else "Hamburg"
    with source.begin_checkpoint(1) as checkpoint:
        checkpoint.define("station", (2,), "U4")[:] = numpy.array(["Oslo", "Bern"])
    export_netcdf(source.open_checkpoint(), "state.nc")
    with netCDF4.Dataset("state.nc", "a") as file:
        file["station"][0] = name
        file.history = "renamed a station"
    with assert_success("the import of the edited file"):
        import_netcdf("state.nc", target)
    assert_equal(target.open_checkpoint()["station"][:].tolist(), [name, "Bern"], "imported values")
    return "the import has the edited values"


if __name__ == "__main__":
    run_case(check_behaviour)
