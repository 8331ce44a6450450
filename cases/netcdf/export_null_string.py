"""Import then export must keep a NULL string attribute distinct from an empty one.

Kind: a round trip changes metadata.
"""

import ctypes

import h5py
import netCDF4

from epochstore.netcdf import export_netcdf, import_netcdf
from support import assert_equal, run_case

NC_GLOBAL = -1


def read_string_attribute(path):
    """Read with the C library, because netCDF4 converts NULL to an empty string."""
    library, file_id, value = ctypes.CDLL(netCDF4._netCDF4.__file__), ctypes.c_int(), ctypes.c_char_p()
    assert_equal(library.nc_open(path, 0, ctypes.byref(file_id)), 0, "status of nc_open")
    status = library.nc_get_att_string(file_id, NC_GLOBAL, b"note", ctypes.byref(value))
    assert_equal(status, 0, "status of nc_get_att_string")
    library.nc_close(file_id)
    return value.value


def check_behaviour(pool):
    run = pool.open_run()
    with h5py.File("input.h5", "w") as file:
        string_type = h5py.h5t.py_create(h5py.string_dtype(), logical=True)
        h5py.h5a.create(file.id, b"note", string_type, h5py.h5s.create_simple((1,))).close()
    assert_equal(read_string_attribute(b"input.h5"), None, "attribute of the input")
    import_netcdf("input.h5", run)
    export_netcdf(run.open_checkpoint(), "output.nc")
    assert_equal(read_string_attribute(b"output.nc"), None, "exported attribute")
    return "the attribute is still NULL"


if __name__ == "__main__":
    run_case(check_behaviour)
