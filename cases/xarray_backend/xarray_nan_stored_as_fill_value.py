"""A NaN of an xarray object with `_FillValue=NaN`, which is xarray's default for files, must be stored as NaN.

The control has no encoding. Promise: PY2. Kind: plain use.
"""

import numpy
import xarray

from support import IS_CONTROL, assert_true, run_case


def check_behaviour(pool):
    run = pool.open_run()
    field = xarray.Variable("x", [1, numpy.nan], encoding={} if IS_CONTROL else {"_FillValue": numpy.nan})
    with run.begin_checkpoint(1) as checkpoint:
        checkpoint.define("t", 2, "f8", fill_value=0)[:] = field
    stored = run.open_checkpoint()["t"][1]
    assert_true(numpy.isnan(stored), f"NaN was stored as {stored}")
    return "NaN is stored as NaN"


if __name__ == "__main__":
    run_case(check_behaviour)
