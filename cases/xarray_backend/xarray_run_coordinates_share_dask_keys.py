"""A run that is opened again after a commit must show its own checkpoints' auxiliary coordinates.

The first dataset has steps 1 and 2, and the second has steps 2 and 3. `longitude` is a moving grid that
the attribute `coordinates` names. In the control no attribute names it, so it is a data variable.
Promises: PY12, PY13 (each step is decoded from its own checkpoint). Kind: plain use.
"""

import dask
import xarray

from support import IS_CONTROL, assert_equal, run_case


def write_step(run, step):
    attributes = {} if IS_CONTROL else {"coordinates": "longitude"}
    with run.begin_checkpoint(step) as checkpoint:
        checkpoint.define("pressure", 1, "f4", dims="x", attrs=attributes)[:] = step
        checkpoint.define("longitude", 1, "f4", dims="x")[:] = 10 * step


def open_run_dataset():
    return xarray.open_dataset("epochstore://run", engine="epochstore", chunks={})


def check_behaviour(pool):
    run = pool.open_run()
    write_step(run, 1)
    write_step(run, 2)
    first = open_run_dataset()
    write_step(run, 3)
    run.delete_checkpoint(1)
    second = open_run_dataset()
    for label, dataset in zip(("first", "second"), dask.compute(first, second)):
        steps = dataset["step"].values.tolist()
        assert_equal(dataset["pressure"].values.ravel().tolist(), steps, f"pressure of the {label} dataset")
        longitudes = dataset["longitude"].values.ravel().tolist()
        assert_equal(longitudes, [10 * step for step in steps], f"longitude of the {label} dataset at steps {steps}")
    return "each dataset has its own coordinates"


if __name__ == "__main__":
    run_case(check_behaviour)
