"""Unwritten elements of a variable with a _FillValue attribute must be missing in xarray, or the writer must refuse.

Kind: fill_value and _FillValue have different meanings in different interfaces.
"""

import numpy
import xarray

from support import assert_true, capture_refusal, run_case


def write_partial_variable(run):
    with run.begin_checkpoint(1) as checkpoint:
        checkpoint.define("t", 4, "f4", dims="x", attrs={"_FillValue": numpy.float32(-999)})[:2] = 280


def check_behaviour(pool):
    run = pool.open_run()
    if refusal := capture_refusal(lambda: write_partial_variable(run)):
        assert_true("fill" in str(refusal).lower(), f"the refusal does not name the fill value: {refusal}")
        return f"refused: {refusal}"
    values = xarray.open_dataset(run.open_checkpoint(), engine="epochstore")["t"].values
    expected = [280, 280, numpy.nan, numpy.nan]
    assert_true(numpy.array_equal(values, expected, equal_nan=True), f"expected {expected}, got {values.tolist()}")
    return "the unwritten elements are missing"


if __name__ == "__main__":
    run_case(check_behaviour)
