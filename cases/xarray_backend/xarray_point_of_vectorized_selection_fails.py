"""One element of a pointwise selection must be readable from a whole run that is opened with Dask.

A program selects stations with index arrays, and then one station at one step. The same calls work on a NetCDF file.
The control opens the run without Dask. Promises: PY12 (datasets work with Dask), PY8. Kind: plain use.
"""

import numpy
import xarray

from support import IS_CONTROL, CaseFailure, assert_equal, describe_error, run_case


def check_behaviour(pool):
    run = pool.open_run()
    with run.begin_checkpoint(1) as checkpoint:
        checkpoint.define("t", (5, 4), "f8", dims=("y", "x"))[:] = numpy.arange(20).reshape(5, 4)
    dataset = xarray.open_dataset(run, engine="epochstore", chunks=None if IS_CONTROL else {})
    stations = dataset["t"].isel(y=xarray.DataArray([1, 2], dims="station"), x=xarray.DataArray([0, 3], dims="station"))
    try:
        value = float(stations.isel(step=0, station=1).compute())
    except (TypeError, IndexError) as error:
        raise CaseFailure(f"reading one station failed with {describe_error(error)}") from error
    assert_equal(value, 11.0, "value of the station")
    return "the element is readable"


if __name__ == "__main__":
    run_case(check_behaviour)
