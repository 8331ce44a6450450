"""Above a quota, Zarr at a URL must shrink and delete arrays, as a `ZarrStore` does. The control uses a `ZarrStore`.

Promises: LI3, LI7; docs/use/python.md: "A full pool admits a deletion, or a shrink by 70 chunks or more", and at a URL
"the same rules apply".
Kind: exhausted quota. At a URL, a metadata document is a file, and the quota refuses the array write of its contents.
"""

import zarr

import epochstore.files
from epochstore.zarr_store import ZarrStore
from support import IS_CONTROL, MIB, assert_equal, assert_true, capture_refusal, make_values, run_case, wait_until

CHUNK_LENGTH = 4096


def check_behaviour(pool):
    run, values = pool.open_run(), make_values(1, 4 * MIB)
    group = zarr.create_group(ZarrStore(run) if IS_CONTROL else "epochstore://run/data.zarr")
    for name in ("shrunk", "deleted"):
        group.create_array(name, data=values, chunks=(CHUNK_LENGTH,))
    other_array = run.open_array("other", create=True)
    other_array.write(0, values)
    pool.run_command("container", "set-quota", "run", "1MiB")

    def is_quota_enforced():
        return capture_refusal(lambda: other_array.write(0, values), epochstore.NoSpaceError)

    assert_true(wait_until(is_quota_enforced, timeout_seconds=60), "unexpected success of writes above the quota")
    calls = {"resize": lambda: group["shrunk"].resize(0), "del": lambda: group.__delitem__("deleted")}
    errors = {name: repr(error) for name, call in calls.items() if (error := capture_refusal(call, epochstore.Error))}
    assert_equal(errors, {}, "errors of the calls that free space")
    return "both calls succeed"


if __name__ == "__main__":
    run_case(check_behaviour)
