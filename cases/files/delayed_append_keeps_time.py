"""An append or a truncation must advance the modification time, also if it follows another host's concurrent append.

The network delays the commit of a mount's call, and a reader notes the time after the other append. Control: the
commit arrives before that append. Promise: FS22. Kind: two overlapping calls.
"""

import os
from concurrent.futures import ThreadPoolExecutor

from epochstore.files import FileSystem
from harness.namespaces import enter_network_namespace
from request_delay_support import RequestDelay, is_commit_request, mount_through_proxy
from support import IS_CONTROL, assert_equal, run_case

CALLS = {"append": lambda descriptor: os.write(descriptor, b"end"), "truncation": lambda it: os.ftruncate(it, 4)}


def check_behaviour(pool):
    files, delay, stale_names = FileSystem(pool.open_run()), RequestDelay(pool), []
    with mount_through_proxy(delay, "run", "mount") as mount, ThreadPoolExecutor(1) as executor:
        for name, call in CALLS.items():
            files.pipe_file(name, b"contents")
            descriptor = os.open(mount / name, os.O_WRONLY | os.O_APPEND)
            delay.delay_requests(is_commit_request)
            result = executor.submit(call, descriptor)
            delay.wait_for_request()
            if IS_CONTROL:
                delay.release_requests()
                result.result()
            with files.open(name, "ab") as file:
                file.write(b"other")
            earlier = files.info(name)
            delay.release_requests()
            result.result()
            later = files.info(name)
            if later["size"] != earlier["size"] and later["mtime"] <= earlier["mtime"]:
                stale_names.append(name)
            os.close(descriptor)
    assert_equal(stale_names, [], "the calls that have changed the size without advancing the time")
    return "each call advances the time"


if __name__ == "__main__":
    enter_network_namespace()
    run_case(check_behaviour)
