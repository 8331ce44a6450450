"""A file's modification time must not decrease if an append or a truncation commits after another host's later sync.

The network delays the commit of a mount's call. Control: the commit arrives before the other host's write.
Promise: FS22. Kind: two overlapping calls.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from epochstore.files import FileSystem
from harness.namespaces import enter_network_namespace
from request_delay_support import RequestDelay, is_commit_request, mount_through_proxy
from support import IS_CONTROL, assert_equal, run_case

CALLS = {"append": lambda descriptor: os.write(descriptor, b"end"), "truncation": lambda it: os.ftruncate(it, 4)}


def check_behaviour(pool):
    files, delay, decreases = FileSystem(pool.open_run()), RequestDelay(pool), {}
    with mount_through_proxy(delay, "run", "mount") as mount, ThreadPoolExecutor(1) as executor:
        for name, call in CALLS.items():
            files.pipe_file(name, b"contents")
            descriptor = os.open(mount / name, os.O_WRONLY | os.O_APPEND)
            delay.delay_requests(is_commit_request)
            result = executor.submit(call, descriptor)
            delay.wait_for_request()
            if IS_CONTROL:
                delay.release_requests()
            time.sleep(1)
            with files.open(name, "r+b") as file:
                file.write(b"C")
            earlier_time = files.info(name)["mtime"]
            delay.release_requests()
            result.result()
            if (decrease := earlier_time - files.info(name)["mtime"]) > 0:
                decreases[name] = round(decrease, 3)
            os.close(descriptor)
    assert_equal(decreases, {}, "the seconds by which each call has lowered the time")
    return "no call lowers the time"


if __name__ == "__main__":
    enter_network_namespace()
    run_case(check_behaviour)
