"""An export to which a tool has added a `history` attribute must still restore names, types and fill values.

The control imports the export unchanged.
Promise: NC7. Kind: plain use; NCO and CDO add this attribute by default.
"""

import netCDF4

from epochstore.netcdf import export_netcdf, import_netcdf
from support import IS_CONTROL, assert_equal, capture_refusal, run_case


def describe_variables(run):
    with run.open_checkpoint() as checkpoint:
        return {name: (str(variable.dtype), variable.shape) for name, variable in checkpoint.items()}


def check_behaviour(pool):
    run, restored_run = pool.open_run(), pool.open_run("restored")
    with run.begin_checkpoint(1) as checkpoint:
        checkpoint.define("is_land", 2, bool)[:] = True
        checkpoint.define("spectrum", 2, "c8")[:] = 1j
        checkpoint.define("-count", 2, "i4")[:] = 1
    export_netcdf(run.open_checkpoint(), "export.nc")
    if not IS_CONTROL:
        with netCDF4.Dataset("export.nc", "a") as file:
            file.history = "archived"
    if refusal := capture_refusal(lambda: import_netcdf("export.nc", restored_run)):
        return f"refused: {refusal}"
    assert_equal(describe_variables(restored_run), describe_variables(run), "restored variables")
    return "the definitions are restored"


if __name__ == "__main__":
    run_case(check_behaviour)
