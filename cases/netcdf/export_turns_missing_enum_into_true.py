"""An export must store the imported values of a large compressed enum variable whose members are FALSE and TRUE.

The variable has 36 MiB, zlib compression and missing elements. In the control, its members have other names.
Promises: NC5; docs/use/netcdf-and-xarray.md: "Values are copied as stored".
Kind: plain use. The export compresses a variable above 32 MiB itself, in the type that h5py reports, which is Boolean.
"""

import netCDF4
import numpy

from epochstore.netcdf import export_netcdf, import_netcdf
from support import IS_CONTROL, assert_equal, run_case

ELEMENT_COUNT = 36 << 20
FILL_VALUE = -127


def count_values(path):
    with netCDF4.Dataset(path) as file:
        file.set_auto_mask(False)
        values = file["is_land"][:]
    return {value: int((values == value).sum()) for value in (0, 1, FILL_VALUE)}


def check_behaviour(pool):
    with netCDF4.Dataset("input.nc", "w") as file:
        file.createDimension("cell", ELEMENT_COUNT)
        enum_type = file.createEnumType("i1", "flag", {"NO": 0, "YES": 1} if IS_CONTROL else {"FALSE": 0, "TRUE": 1})
        variable = file.createVariable("is_land", enum_type, "cell", compression="zlib", fill_value=FILL_VALUE)
        variable[:1000] = numpy.arange(1000).astype("i1") % 2
    run = pool.open_run()
    import_netcdf("input.nc", run, worker_count=1)
    with run.open_checkpoint() as checkpoint:
        assert_equal(int(checkpoint["is_land"][-1]), FILL_VALUE, "last element of the checkpoint")
        export_netcdf(checkpoint, "output.nc", worker_count=1)
    assert_equal(count_values("output.nc"), count_values("input.nc"), "count of each value in the export")
    return "the export has the imported values"


if __name__ == "__main__":
    run_case(check_behaviour)
