"""A killed `to_zarr(append_dim=...)` of Dask data must leave no records that nobody wrote (PY11).

Kind: a killed client. In the control its Dask task succeeds.
"""

import os

import dask.array
import xarray

from epochstore.zarr_store import ZarrStore
from python_support import start_process
from support import IS_CONTROL, assert_equal, run_case


def compute_block(block):
    return block if IS_CONTROL else os._exit(1)


def append_record(store):
    values = dask.array.full(1, 8, dtype="i8")
    record = xarray.Dataset({"count": ("time", values.map_blocks(compute_block, meta=values._meta))})
    record.to_zarr(store, append_dim="time", consolidated=False)


def check_behaviour(pool):
    store = ZarrStore(pool.open_run())
    xarray.Dataset({"count": ("time", [7])}).to_zarr(store, consolidated=False)
    start_process(append_record, store, start_method="spawn").join()
    records = xarray.open_zarr(store, consolidated=False)["count"].values.tolist()
    assert_equal(records, [7, 8] if IS_CONTROL else [7], "records after the append")
    return "only written records are visible"


if __name__ == "__main__":
    run_case(check_behaviour)
