"""A partial Zarr write at a URL must keep, or conflict with, a mount's acknowledged edit of a chunk that is still open.

The editor has written once before the Zarr writer's read, so its second write stores no modification time. The network
delays the Zarr writer's commit. Control: both edits precede the read. Promises: PY10, FS13. Kind: two overlapping calls.
"""

import os
import sys

import numpy
import zarr

from files_support import mount_container
from harness.namespaces import enter_network_namespace
from request_delay_support import RequestDelay, is_commit_request
from support import IS_CONTROL, assert_equal, run_case, wait_until

URL = "epochstore://run/array"
WRITER_SOURCE = f"""
import sys, zarr
array = zarr.open_array({URL!r})
array[0] = 1
print(flush=True)
sys.stdin.readline()
array[0] = 2
"""


def check_behaviour(pool):
    pool.open_run()
    delay = RequestDelay(pool)
    zarr.create_array(URL, data=numpy.ones(4, "u1"), chunks=(4,), compressors=None)
    writer = delay.start_process(sys.executable, "-c", WRITER_SOURCE)
    writer.stdout.readline()
    with mount_container(pool, "host") as host:
        descriptor = os.open(host / "array/c/0", os.O_WRONLY)
        delay.delay_requests(is_commit_request)
        os.pwrite(descriptor, b"\3\4" if IS_CONTROL else b"\3", 2)
        print(file=writer.stdin, flush=True)
        wait_until(lambda: delay.delay_event.is_set() or writer.poll() is not None, 20)
        os.pwrite(descriptor, b"\4", 3)
        delay.release_requests()
        is_refused = "ConditionFailedError" in writer.communicate()[1]
    assert_equal(zarr.open_array(URL)[:].tolist(), [1 if is_refused else 2, 1, 3, 4], f"values with {is_refused=}")
    return f"the edits are kept, with {is_refused=}"


if __name__ == "__main__":
    enter_network_namespace()
    run_case(check_behaviour)
