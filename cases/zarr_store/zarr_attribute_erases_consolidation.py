"""An attribute change through a group handle that was opened before a consolidation must keep that consolidation.

In the control the handle is opened after the consolidation.
Promise: PY11 (attribute changes and consolidation are atomic across handles). Kind: plain use, a lost update.
"""

import numpy
import zarr

from epochstore.zarr_store import ZarrStore
from support import IS_CONTROL, CaseFailure, assert_equal, capture_refusal, run_case


def check_behaviour(pool):
    store = ZarrStore(pool.open_run())
    group = zarr.open_group(store, mode="w")
    group.create_array("temperature", data=numpy.arange(4))
    zarr.consolidate_metadata(ZarrStore(pool.open_run()))
    if IS_CONTROL:
        group = zarr.open_group(store, mode="r+")
    capture_refusal(lambda: group.attrs.update(title="storm"))
    try:
        consolidated = zarr.open_consolidated(store, mode="r")
    except ValueError as error:
        raise CaseFailure(f"the acknowledged consolidation is gone: {error}") from error
    assert_equal(list(consolidated), ["temperature"], "consolidated members")
    return "the consolidation is kept"


if __name__ == "__main__":
    run_case(check_behaviour)
