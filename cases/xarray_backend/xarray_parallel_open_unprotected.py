"""A dataset from `open_mfdataset(parallel=True)` on Dask's processes must keep its checkpoints from retention.

The control opens with `parallel=False`.
Promise: PY12 (datasets work with Dask processes, and keep their checkpoints until closed). Kind: plain use.
"""

import time

import dask
import xarray

import epochstore
from support import IS_CONTROL, assert_equal, assert_success, list_complete_steps, run_case


def write_step(run, step):
    with run.begin_checkpoint(step) as checkpoint:
        checkpoint.define("field", 1000, "f4", dims="x")[:] = step


def check_behaviour(pool):
    run = epochstore.connect().container("run", create=True, history_window=1)
    run.set_retention(2)
    for step in (1, 2):
        write_step(run, step)
    urls = [f"epochstore://run?step={step}" for step in (1, 2)]
    with dask.config.set(scheduler="processes", num_workers=2):
        dataset = xarray.open_mfdataset(
            urls, engine="epochstore", combine="nested", concat_dim="step", parallel=not IS_CONTROL
        )
    for step in range(3, 9):
        write_step(run, step)
        time.sleep(1.5)
    with assert_success(f"a read of the open dataset of steps 1 and 2, with listed steps {list_complete_steps(run)},"):
        means = dataset["field"].mean("x").values.tolist()
    assert_equal(means, [1, 2], "means")
    assert_equal(list_complete_steps(run)[:2], [1, 2], "oldest steps")
    return "the open dataset keeps steps 1 and 2"


if __name__ == "__main__":
    run_case(check_behaviour)
