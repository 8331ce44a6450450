"""An import must keep the missing elements of a NetCDF enum whose members are FALSE and TRUE, or refuse the file.

The variable has `_FillValue=255` and one unwritten element. The control names the members NO and YES.
Promises: NC1 (values as stored), NC4, NC5. Kind: plain use. h5py reads such an enum as `bool`, in which 255 is true.
"""

import netCDF4
import xarray

from epochstore.netcdf import export_netcdf, import_netcdf
from support import IS_CONTROL, assert_equal, capture_refusal, run_case


def read_values(source):
    with xarray.open_dataset(source) as dataset:
        return str(dataset["is_land"].values.tolist())


def check_behaviour(pool):
    with netCDF4.Dataset("input.nc", "w") as file:
        file.createDimension("x", 3)
        enum_type = file.createEnumType("u1", "flag", {"NO": 0, "YES": 1} if IS_CONTROL else {"FALSE": 0, "TRUE": 1})
        file.createVariable("is_land", enum_type, "x", fill_value=255)[:2] = [0, 1]
    run = pool.open_run()
    if error := capture_refusal(lambda: import_netcdf("input.nc", run)):
        return f"the import is refused: {error}"
    with run.open_checkpoint() as checkpoint:
        export_netcdf(checkpoint, "output.nc")
        actual = [read_values(checkpoint), read_values("output.nc")]
    assert_equal(actual, [read_values("input.nc")] * 2, "values of the import and of its export")
    return "the missing element is kept"


if __name__ == "__main__":
    run_case(check_behaviour)
