"""A failed `to_zarr(append_dim=...)` must leave no records that nobody wrote. In the control its Dask task succeeds."""

import contextlib

import dask.array
import xarray

from epochstore.zarr_store import ZarrStore
from support import IS_CONTROL, assert_equal, run_case


def compute_block(block):
    if not IS_CONTROL:
        raise RuntimeError("injected task failure")
    return block


def check_behaviour(pool):
    store = ZarrStore(pool.open_run())
    xarray.Dataset({"count": ("time", [7])}).to_zarr(store, consolidated=False)
    values = dask.array.full(1, 8, dtype="i8")
    failing_values = values.map_blocks(compute_block, meta=values._meta)
    for attempt_values in (failing_values, values):
        with contextlib.suppress(RuntimeError):
            xarray.Dataset({"count": ("time", attempt_values)}).to_zarr(store, append_dim="time", consolidated=False)
            break
    assert_equal(
        xarray.open_zarr(store, consolidated=False)["count"].values.tolist(), [7, 8], "records after the retry"
    )
    return "only written records are visible"


if __name__ == "__main__":
    run_case(check_behaviour)
