"""A run opens in xarray if each variable has the same dimension names in all steps, and an absent variable is padded.

Both steps have `flag(cell)` of type S1. Only the first has `depth(cell)`. Promise: PY13. Kind: plain use.
The control writes `depth` in both steps.
"""

import xarray

from support import IS_CONTROL, assert_equal, assert_success, run_case


def check_behaviour(pool):
    run = pool.open_run()
    for step in (1, 2):
        with run.begin_checkpoint(step) as checkpoint:
            checkpoint.define("flag", 3, "S1", dims="cell")[:] = b"L"
            if step == 1 or IS_CONTROL:
                checkpoint.define("depth", 3, "f4", dims="cell")[:] = 1
    with assert_success("opening the run"):
        dataset = xarray.open_dataset(run, engine="epochstore")
    assert_equal(dataset["flag"].values.tolist(), [[b"L"] * 3] * 2, "values of flag")
    return "the run opens"


if __name__ == "__main__":
    run_case(check_behaviour)
