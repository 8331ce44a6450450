"""A refused Zarr overwrite, or the deletion of a name that is no node, must not change an existing node.

Each call names a chunk or a metadata document of another node, in a group at a URL.
Expected: the array and the attributes are unchanged, whether or not the call fails, as with a ZarrStore.
Fault: none. With CASE_CONTROL=1 the group is in a ZarrStore.
"""

import contextlib

import numpy
import zarr

from epochstore.zarr_store import ZarrStore
from support import IS_CONTROL, assert_equal, run_case

CALLS = {
    "create_group('a/0')": (2, lambda group: group.create_group("a/0", overwrite=True)),
    "del 'a/0'": (2, lambda group: group.__delitem__("a/0")),
    "del 'a/c/0'": (3, lambda group: group.__delitem__("a/c/0")),
    "create_group('.zattrs')": (2, lambda group: group.create_group(".zattrs", overwrite=True)),
}


def check_behaviour(pool):
    import epochstore.files  # noqa: F401

    changed_states = {}
    for index, (label, (zarr_format, call)) in enumerate(CALLS.items()):
        run = pool.open_run(f"run{index}")
        store = ZarrStore(run) if IS_CONTROL else f"epochstore://{run.name}/data.zarr"
        group = zarr.open_group(store, zarr_format=zarr_format, attributes={"unit": "K"})
        group.create_array("a", data=numpy.arange(1, 5), chunks=(2,))
        with contextlib.suppress(ValueError, OSError):
            call(group)
        group = zarr.open_group(store, mode="r")
        if (state := (group["a"][:].tolist(), dict(group.attrs))) != ([1, 2, 3, 4], {"unit": "K"}):
            changed_states[label] = state
    assert_equal(changed_states, {}, "calls that changed another node")
    return "the array and the attributes are unchanged"


if __name__ == "__main__":
    run_case(check_behaviour)
