"""A variable that `to_zarr(mode="a", group=...)` adds must be visible if that nested group has consolidated metadata of its own.

In a local directory, xarray's attribute update erases the group's entries. The control consolidates only the root.
Promise: B3 (a read sees an acknowledged write). Kind: plain use.
"""

import warnings

import xarray
import zarr

from epochstore.zarr_store import ZarrStore
from support import IS_CONTROL, assert_equal, run_case

GROUP_PATH = "model/ocean"


def check_behaviour(pool):
    warnings.simplefilter("ignore")
    for label, store in (("local", "local"), ("ZarrStore", ZarrStore(pool.open_run())), ("URL", "epochstore://run/s")):
        xarray.Dataset({"u": ("x", [1.0, 2.0])}).to_zarr(store, group=GROUP_PATH, zarr_format=3)
        zarr.consolidate_metadata(store, path=None if IS_CONTROL else GROUP_PATH)
        xarray.Dataset({"v": ("x", [3.0, 4.0])}).to_zarr(store, group=GROUP_PATH, mode="a")
        assert_equal(
            sorted(xarray.open_zarr(store, group=GROUP_PATH)), ["u", "v"], f"the variables of the {label} store"
        )
    return "each store shows the added variable"


if __name__ == "__main__":
    run_case(check_behaviour)
