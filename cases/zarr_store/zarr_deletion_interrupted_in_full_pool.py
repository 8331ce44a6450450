"""An interrupted deletion of a Zarr array in a full pool must not leave its chunks to a new array at that path.

Small values use up their allowance first, which the control omits. Promises: LI3, and docs/operations/limits.md (deleting keys always works).
Kind: exhausted index memory, and a client that fails after the first of several commits. That commit must store the marker.
"""

import asyncio
from unittest import mock

import zarr
from zarr_deletion_marker_refused_in_full_pool import write_until_refused

import epochstore
from access_support import create_cluster_with_index_memory
from epochstore.zarr_store import ZarrStore
from support import IS_CONTROL, MIB, assert_equal, assert_true, capture_refusal, make_values, run_case


def check_behaviour(pool):
    def create_array():
        return zarr.create_array(store, name="a", shape=(400, 1), chunks=(1, 1), dtype="u8")

    create_cluster_with_index_memory(pool, 4 * MIB)
    run = pool.open_run()
    store, records, other_values = ZarrStore(run), run.open_object(1), pool.open_run("other").open_object(1)
    create_array()[:] = 1
    write_until_refused(lambda index: other_values.put(str(index), "value", make_values(index, 2000).tobytes()), 16)
    write_until_refused(lambda index: records.put(str(index), "value", b"x"), 0 if IS_CONTROL else 1536)
    with (
        mock.patch("epochstore._zarr_transactions._METADATA_BYTES_MAX", 100_000),
        mock.patch("epochstore._zarr_deletion._remove_garbage", side_effect=epochstore.UnavailableError("injected")),
    ):
        error = capture_refusal(lambda: asyncio.run(store.delete_dir("a")), epochstore.OutcomeUnknownError)
    assert_true(error is not None, "the deletion was not interrupted")
    pool.run_command("container", "delete", "other")
    pool.run_command("wait", "--timeout", 60)
    assert_equal(int(create_array()[:].sum()), 0, "the sum of the new array")
    return "the new array is empty"


if __name__ == "__main__":
    run_case(check_behaviour, creates_cluster=False)
