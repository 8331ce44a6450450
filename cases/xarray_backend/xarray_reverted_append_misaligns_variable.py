"""A reverted `to_zarr(append_dim=...)` must keep variables aligned. In the control, the empty template has `count`."""

import contextlib

import dask.array
import numpy
import xarray
import zarr

from epochstore.zarr_store import ZarrStore
from support import IS_CONTROL, assert_true, run_case


def raise_failure(block):
    raise RuntimeError("injected task failure")


def check_behaviour(pool):
    store, empty = ZarrStore(pool.open_run()), numpy.empty(0, "i8")
    template = xarray.Dataset({"count": ("time", empty)} if IS_CONTROL else {}, {"time": empty})
    template.to_zarr(store, encoding={name: {"chunks": (1,)} for name in template.variables})
    for step, has_failure in ((1, True), (1, False), (2, False)):
        values = dask.array.full(1, 10 * step, dtype="i8")
        if has_failure:
            values = values.map_blocks(raise_failure, meta=values._meta)
        with contextlib.suppress(RuntimeError):
            xarray.Dataset({"count": ("time", values)}, {"time": [step]}).to_zarr(store, append_dim="time")
    times, counts = (zarr.open_array(store, path=name)[:].tolist() for name in ("time", "count"))
    assert_true(len(times) == len(counts), f"time={times} and count={counts} are misaligned")
    return f"time={times} and count={counts} are aligned"


if __name__ == "__main__":
    run_case(check_behaviour)
