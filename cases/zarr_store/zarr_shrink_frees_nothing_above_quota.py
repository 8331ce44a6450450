"""Above a quota, `resize(0)` only deletes chunks, so it must succeed, also after an earlier shrink to the middle of a chunk.

The earlier shrink may be refused. In the control it ends at a chunk boundary. Promises: LI7, LI3 (deletions always work).
Kind: exhausted quota. The earlier shrink hides that it cannot rewrite its last chunk, and every later resize repeats that write.
"""

import contextlib

import zarr

import epochstore
from epochstore.zarr_store import ZarrStore
from support import IS_CONTROL, MIB, assert_success, assert_true, capture_refusal, make_values, run_case, wait_until

CHUNK_LENGTH = 2 * MIB // 8


def check_behaviour(pool):
    store, values = ZarrStore(pool.open_run()), make_values(1, 16 * MIB)
    array = zarr.create_array(store, data=values, chunks=(CHUNK_LENGTH,))
    pool.run_command("container", "set-quota", "run", "1MiB")

    def write_chunk():
        array[:CHUNK_LENGTH] = values[:CHUNK_LENGTH]

    is_enforced = wait_until(lambda: capture_refusal(write_chunk, epochstore.NoSpaceError), timeout_seconds=60)
    assert_true(is_enforced, "unexpected success of writes above the quota")
    with contextlib.suppress(epochstore.NoSpaceError):
        array.resize(CHUNK_LENGTH if IS_CONTROL else CHUNK_LENGTH - 1)
    with assert_success(f"resize(0) at shape={array.shape} with nbytes_stored={array.nbytes_stored()}"):
        array.resize(0)
    assert_true(array.nbytes_stored() < MIB, f"the empty array has nbytes_stored={array.nbytes_stored()}")
    return "the chunks are deleted"


if __name__ == "__main__":
    run_case(check_behaviour)
