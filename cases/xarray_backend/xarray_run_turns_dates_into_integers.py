"""A whole run must show each step's dates, also if only some steps fit in datetime64[ns].

A climate run has checkpoints of the years 2250 and 2270, each with a time of shape (1,). xarray decodes the first to
datetime64[ns], and the second to cftime objects. In the control, the second year is 2260.
Promises: PY13 (each checkpoint is decoded with its own attributes), NC4.
Kind: plain use. Assigning datetime64[ns] to an array of objects yields integers.
"""

import os

import xarray

from support import assert_equal, run_case

YEARS = [2250, 2260 if os.environ.get("CASE_CONTROL") == "1" else 2270]


def check_behaviour(pool):
    run = pool.open_run()
    for year in YEARS:
        with run.begin_checkpoint(year) as checkpoint:
            attributes = {"units": f"days since {year}-01-01", "calendar": "standard"}
            checkpoint.define("time", 1, "f8", dims="time", attrs=attributes)[:] = 1
    with xarray.open_dataset(run, engine="epochstore") as dataset:
        dates = [str(value).replace("T", " ").split()[0] for value in dataset["time"].values.ravel()]
    assert_equal(dates, [f"{year}-01-02" for year in YEARS], "times of the whole run")
    return "all steps have dates"


if __name__ == "__main__":
    run_case(check_behaviour)
