"""`create_hierarchy(overwrite=True)` must replace an array at an implicit parent's path. The control names that parent."""

import zarr
from zarr.core.group import GroupMetadata

from epochstore.zarr_store import ZarrStore
from support import IS_CONTROL, CaseFailure, describe_error, run_case


def check_behaviour(pool):
    store = ZarrStore(pool.open_run())
    for name in ("a", "b/x"):
        array = zarr.create_array(store, name=name, shape=2, dtype="i4")
        array[:] = 1
    nodes = {"a/x": array.metadata, "b/x": array.metadata} | ({"a": GroupMetadata()} if IS_CONTROL else {})
    try:
        return f"created {sorted(dict(zarr.create_hierarchy(store=store, nodes=nodes, overwrite=True)))}"
    except ValueError as error:
        members = sorted(dict(zarr.open_group(store).members(max_depth=None)))
        raise CaseFailure(f"{describe_error(error)}; remaining members={members}") from error


if __name__ == "__main__":
    run_case(check_behaviour)
