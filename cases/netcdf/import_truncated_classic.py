"""An import of a classic NetCDF file that is shorter than its header states must be refused.

Kind: the import commits an incomplete copy of its input.
"""

import os

import netCDF4
import numpy

import epochstore
from epochstore.netcdf import import_netcdf
from support import CaseFailure, assert_equal, capture_refusal, list_complete_steps, run_case


def check_behaviour(pool):
    run, values = pool.open_run(), numpy.arange(100_000)
    with netCDF4.Dataset("input.nc", "w", format="NETCDF3_64BIT_OFFSET") as dataset:
        dataset.createDimension("x", len(values))
        dataset.createVariable("t", "f4", "x")[:] = values
    import_netcdf("input.nc", pool.open_run("intact"))
    os.truncate("input.nc", os.path.getsize("input.nc") // 2)
    refusal = capture_refusal(lambda: import_netcdf("input.nc", run), OSError, epochstore.DataUnreadableError)
    if not refusal:
        mismatch_count = (run.open_checkpoint()["t"][:] != values).sum()
        raise CaseFailure(f"expected a refusal, got a checkpoint with {mismatch_count} wrong values of {len(values)}")
    assert_equal(list_complete_steps(run), [], "steps after the refusal")
    return f"refused: {refusal}"


if __name__ == "__main__":
    run_case(check_behaviour)
