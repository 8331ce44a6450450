"""Masked elements must be stored as fill_value, or the put must be refused.

Kind: an input conversion discards information without an error.
"""

import numpy

from support import assert_equal, assert_true, capture_refusal, run_case


def check_behaviour(pool):
    run, values = pool.open_run(), numpy.ma.masked_array([1.0, 2.0, 3.0], mask=[False, True, False])
    with run.begin_checkpoint(1) as checkpoint:
        variable = checkpoint.define("a", 3, "f8", fill_value=-999)
        if refusal := capture_refusal(lambda: variable.put(..., values)):
            assert_true("mask" in str(refusal).lower(), f"the refusal does not name the mask: {refusal}")
            return f"refused: {refusal}"
    assert_equal(run.open_checkpoint()["a"][:].tolist(), [1, -999, 3], "stored values")
    return "the masked element is stored as fill_value"


if __name__ == "__main__":
    run_case(check_behaviour)
