"""A `resize` through a handle that was opened before another's append must be refused, or keep that append.

The handle computes the new length, sets an attribute, and then resizes. The control sets no attribute.
Promise: PY11 (`resize` raises `ConditionFailedError` if another handle has changed the shape). Kind: plain use.
"""

import zarr

from epochstore.zarr_store import ZarrStore
from support import IS_CONTROL, assert_true, capture_refusal, run_case


def check_behaviour(pool):
    store = ZarrStore(pool.open_run())
    zarr.create_array(store, shape=(4,), chunks=(4,), dtype="i4")[:] = 1
    stale = zarr.open_array(store, mode="r+")
    new_length = stale.shape[0] + 1
    zarr.open_array(store, mode="r+").append([2, 2, 2, 2])
    if not IS_CONTROL:
        stale.attrs["history"] = "extended"
    refusal = capture_refusal(lambda: stale.resize((new_length,)))
    values = zarr.open_array(store, mode="r")[:].tolist()
    assert_true(values[:8] == [1] * 4 + [2] * 4, f"expected the append [2, 2, 2, 2], got {values}; refusal={refusal}")
    return "the append is kept"


if __name__ == "__main__":
    run_case(check_behaviour)
