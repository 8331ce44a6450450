"""xarray must decode a checkpoint and its NetCDF export to the same values.

Kind: fill_value and _FillValue have different meanings in different interfaces.
"""

import xarray

from epochstore.netcdf import export_netcdf
from support import assert_equal, assert_true, run_case


def check_behaviour(pool):
    run = pool.open_run()
    with run.begin_checkpoint(1) as checkpoint:
        checkpoint.define("t", 4, "f4", dims="x", fill_value=-999)[:2] = 280
        checkpoint.define("n", 4, "i4", dims="x", fill_value=0)[:] = [0, 1, 0, 2]
    export_netcdf(run.open_checkpoint(), "output.nc")
    direct = xarray.open_dataset(run.open_checkpoint(), engine="epochstore")
    exported = xarray.load_dataset("output.nc")
    detail = "; ".join(f"{name}: direct {direct[name].values}, exported {exported[name].values}" for name in "tn")
    assert_true(direct.equals(exported), detail)
    assert_equal([*direct["t"].values[:2], *direct["n"].values[1::2]], [280, 280, 1, 2], "written values")
    return detail


if __name__ == "__main__":
    run_case(check_behaviour)
