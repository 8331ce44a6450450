"""Values that a stale handle writes beyond the shape of a shrunk Zarr array must not appear when the array grows.

One handle shrinks the array, an older one assigns all elements of the old shape, and the first grows the array again.
The assignment may be refused. In the control the older handle is opened again first. Zarr's own stores expose the
values too.
Promise: PY11 (shape changes are atomic across handles), which does not name assignments. Kind: plain use, two handles.
"""

import numpy
import zarr

from epochstore.zarr_store import ZarrStore
from support import IS_CONTROL, assert_equal, capture_refusal, run_case

OLD_LENGTH, NEW_LENGTH = 16, 6


def check_behaviour(pool):
    store = ZarrStore(pool.open_run())
    stale = zarr.create_array(store, data=numpy.ones(OLD_LENGTH, "i4"), chunks=(4,), fill_value=0)
    array = zarr.open_array(store, mode="r+")
    array.resize((NEW_LENGTH,))
    writer = zarr.open_array(store, mode="r+") if IS_CONTROL else stale
    refusal = capture_refusal(lambda: writer.__setitem__(slice(None), 5), IndexError)
    array.resize((OLD_LENGTH,))
    values = zarr.open_array(store, mode="r")[NEW_LENGTH:].tolist()
    assert_equal(values, [0] * (OLD_LENGTH - NEW_LENGTH), f"the new elements after growth, with refusal={refusal!r}")
    return f"the new elements are the fill value; refusal={refusal!r}"


if __name__ == "__main__":
    run_case(check_behaviour)
