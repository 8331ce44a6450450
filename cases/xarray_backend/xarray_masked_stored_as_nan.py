"""Elements that xarray has masked must be stored as the variable's fill value.

A field is read with xarray and put into the next checkpoint. The control passes it as a NumPy masked array.
Promise: PY2 (masked elements are stored as the fill value). Kind: plain use.
"""

import xarray

from support import IS_CONTROL, assert_equal, capture_refusal, run_case


def check_behaviour(pool):
    run = pool.open_run()
    with run.begin_checkpoint(1) as checkpoint:
        checkpoint.define("t", 3, "f4", dims="x", fill_value=-999)[:2] = [1, 2]
    field = xarray.open_dataset(run.open_checkpoint(), engine="epochstore")["t"]
    with run.begin_checkpoint(2) as checkpoint:
        variable = checkpoint.define("t", 3, "f4", dims="x", fill_value=-999)
        if refusal := capture_refusal(lambda: variable.put(..., field.to_masked_array() if IS_CONTROL else field)):
            return f"refused: {refusal}"
    assert_equal(run.open_checkpoint(2)["t"][:].tolist(), [1, 2, -999], "stored values")
    return "the masked element is the fill value"


if __name__ == "__main__":
    run_case(check_behaviour)
