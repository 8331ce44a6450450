"""xarray and an export must show the dimension names of a variable's definition.

A model restarts from an imported file, copies the global attributes, and stores the square field t(y, x) as t(x, y).
The control copies only the attribute `title`.
Promises: NC4, NC7 (an export and import restore the definitions), CK1. Kind: plain use.
"""

import netCDF4
import xarray

from epochstore.netcdf import export_netcdf, import_netcdf
from support import IS_CONTROL, assert_true, run_case


def check_behaviour(pool):
    with netCDF4.Dataset("initial.nc", "w", format="NETCDF3_64BIT_OFFSET") as file:
        file.title = "initial conditions"
        file.createDimension("y", 2)
        file.createDimension("x", 2)
        file.createVariable("t", "f4", ("y", "x"))[:] = [[1, 2], [3, 4]]
    run, restored_run = pool.open_run(), pool.open_run("restored")
    import_netcdf("initial.nc", run)
    with run.open_checkpoint() as initial, run.begin_checkpoint(1) as checkpoint:
        checkpoint.attrs.update({"title": initial.attrs["title"]} if IS_CONTROL else initial.attrs)
        checkpoint.define("t", (2, 2), "f4", dims=("x", "y"))[...] = initial["t"][...].T
    export_netcdf(run.open_checkpoint(1), "export.nc")
    import_netcdf("export.nc", restored_run)
    sources = {"checkpoint": run.open_checkpoint(1), "export": "export.nc", "restored": restored_run.open_checkpoint()}
    values = {label: xarray.open_dataset(source)["t"].isel(y=0, x=1).item() for label, source in sources.items()}
    assert_true(
        set(values.values()) == {2},
        f"expected t(y=0, x=1) = 2, got {values}; defined dims=('x', 'y'), restored dims={sources['restored']['t'].dims}",
    )
    return "every view has the defined dimensions"


if __name__ == "__main__":
    run_case(check_behaviour)
