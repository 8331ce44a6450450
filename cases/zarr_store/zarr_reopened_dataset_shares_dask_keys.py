"""A Zarr dataset that is opened after it was rewritten must show the new values, also beside a persisted older one.

A local path does. In the control the older dataset is opened at a snapshot.
Promise: B3 (a read that starts after a write's acknowledgment sees it). Kind: plain use.
"""

import numpy
import xarray

from epochstore.zarr_store import ZarrStore
from support import IS_CONTROL, assert_equal, run_case


def write_dataset(store, value):
    xarray.Dataset({"t": ("x", numpy.full(4, value))}).to_zarr(store, mode="w")


def compute_change(store, open_old_store):
    write_dataset(store, 1.0)
    old = xarray.open_zarr(open_old_store()).persist()
    write_dataset(store, 2.0)
    return (xarray.open_zarr(store)["t"] - old["t"]).values.tolist()


def check_behaviour(pool):
    run = pool.open_run()
    store = ZarrStore(run)
    assert_equal(compute_change("local.zarr", lambda: "local.zarr"), [1] * 4, "new - old of a local path")
    change = compute_change(
        store, lambda: ZarrStore(run, snapshot=run.create_snapshot("old").name) if IS_CONTROL else store
    )
    assert_equal(change, [1] * 4, "new - old of a ZarrStore")
    return "the new dataset has the new values"


if __name__ == "__main__":
    run_case(check_behaviour)
