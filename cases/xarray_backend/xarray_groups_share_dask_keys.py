"""Variables of equal names in two groups of a checkpoint must keep their own values with `open_groups(chunks={})`.

The control opens the same checkpoint through its run.
Promises: PY12 (datasets work with Dask), CK1. Kind: plain use.
"""

import xarray

from support import IS_CONTROL, assert_equal, run_case


def check_behaviour(pool):
    run = pool.open_run()
    with run.begin_checkpoint(1) as checkpoint:
        checkpoint.define("ocean/t", 4, "f4", dims="x")[:] = 280
        checkpoint.define("atmosphere/t", 4, "f4", dims="x")[:] = 290
    source, options = (run, {"step": 1}) if IS_CONTROL else (run.open_checkpoint(), {})
    groups = xarray.open_groups(source, engine="epochstore", chunks={}, **options)
    difference = groups["/atmosphere"]["t"] - groups["/ocean"]["t"]
    assert_equal(difference.compute().values.tolist(), [10] * 4, "atmosphere/t - ocean/t")
    return "each group has its own values"


if __name__ == "__main__":
    run_case(check_behaviour)
