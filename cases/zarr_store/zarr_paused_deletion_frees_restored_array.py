"""A process that is paused while it frees a deleted Zarr array must not affect that array after a rollback.

Promise: PY9. Kind: SIGSTOP, at a URL and in a `ZarrStore`. In the control the deletion finishes before the rollback.
"""

import os
import signal

import numpy
import zarr

import epochstore
from epochstore import _zarr_transactions
from epochstore.zarr_store import ZarrStore
from python_support import start_process
from support import IS_CONTROL, assert_equal, assert_true, run_case

CHUNK_COUNT = 400


def open_group(is_url):
    return zarr.open_group("epochstore://run/data.zarr" if is_url else ZarrStore(epochstore.connect().container("run")))


def delete_array(is_url):
    # A `ZarrStore` then needs as many commits as the directories at a URL.
    _zarr_transactions._METADATA_BYTES_MAX = 0
    del open_group(is_url)["a"]


def check_behaviour(pool):
    run = pool.open_run()
    for is_url in (False, True):
        group, snapshot_name = open_group(is_url), f"complete-{int(is_url)}"
        array = group.create_array("a", data=numpy.ones((CHUNK_COUNT, 1), "u1"), chunks=(1, 1))
        run.create_snapshot(snapshot_name)
        process = start_process(delete_array, is_url, start_method="spawn")
        while group.store.get_sync("a/zarr.json") is not None:
            assert_true(process.is_alive(), "the deleting process exited before its first commit")
        if IS_CONTROL:
            process.join()
            run.roll_back(snapshot_name)
        else:
            os.kill(process.pid, signal.SIGSTOP)
            try:
                run.roll_back(snapshot_name)
            finally:
                os.kill(process.pid, signal.SIGCONT)
            process.join()
        assert_equal(int(array[:].sum()), CHUNK_COUNT, f"chunks of the restored array with is_url={is_url}")
    return "the restored arrays are complete"


if __name__ == "__main__":
    run_case(check_behaviour)
