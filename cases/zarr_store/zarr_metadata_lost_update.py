"""An append or an attribute update through a second Zarr handle must keep an acknowledged append, or be refused.

In the controls the second handle is opened after the first append.
Kind: a lost update in a read-modify-write.
"""

import itertools

import zarr

from epochstore.zarr_store import ZarrStore
from support import assert_true, capture_refusal, run_case

UPDATES = {"append": lambda array: array.append([3, 3]), "attribute": lambda array: array.attrs.update(units="K")}


def check_behaviour(pool):
    def open_array(name):
        return zarr.open_array(ZarrStore(pool.open_run()), path=name, mode="r+")

    failures = []
    for is_control, (update_name, update_array) in itertools.product((True, False), UPDATES.items()):
        name = f"control_{update_name}" if is_control else update_name
        zarr.create_array(ZarrStore(pool.open_run()), name=name, shape=(2,), chunks=(2,), dtype="i4")[:] = 1
        second = open_array(name)
        open_array(name).append([2, 2])
        refusal = capture_refusal(lambda: update_array(open_array(name) if is_control else second))
        if (stored := open_array(name)[:].tolist())[:4] != [1, 1, 2, 2]:
            failures.append(f"{name}: {stored} with refusal={refusal}")
    assert_true(not failures, f"expected arrays that start with [1, 1, 2, 2], got {'; '.join(failures)}")
    return "the first append is kept"


if __name__ == "__main__":
    run_case(check_behaviour)
