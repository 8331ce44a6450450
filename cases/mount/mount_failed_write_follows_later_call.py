"""A write that has failed with `EIO` must not take effect after a later call on that mount has found the file without it.

The network delays the write's commit beyond the mount's timeout. The program then finds the file empty, and the commit
arrives afterwards. Control: the commit arrives before the program's check. Promise: FS13. Kind: a delayed request.
"""

import errno
import os
import time

from epochstore.files import FileSystem
from harness.namespaces import enter_network_namespace
from request_delay_support import RequestDelay, is_commit_request, mount_through_proxy
from support import IS_CONTROL, assert_equal, capture_refusal, run_case

DATA = b"delayed write"


def check_behaviour(pool):
    files, delay = FileSystem(pool.open_run()), RequestDelay(pool)
    files.pipe_file("file", b"")
    os.environ["EPOCHSTORE_TIMEOUT"] = "3"
    with mount_through_proxy(delay, "run", "mount") as mount, open(mount / "file", "r+b", buffering=0) as file:
        delay.delay_requests(lambda message: is_commit_request(message) and DATA in message)
        error = capture_refusal(lambda: file.write(DATA), OSError)
        assert_equal(getattr(error, "errno", None), errno.EIO, "the error of the delayed write")
        if IS_CONTROL:
            delay.release_requests()
            time.sleep(1)
        deadline, size = time.monotonic() + 60, None
        while size is None and time.monotonic() < deadline:
            # The delay also blocks the later requests of its connection, until the mount replaces that.
            try:
                size = os.fstat(file.fileno()).st_size
            except OSError:
                continue
        delay.release_requests()
        time.sleep(1)
        assert_equal(files.cat_file("file"), DATA[:size] if size else b"", f"contents after fstat has returned {size=}")
        assert_equal(size in (0, len(DATA)), True, f"validity of {size=}")
    return f"the file keeps {size=}"


if __name__ == "__main__":
    enter_network_namespace()
    run_case(check_behaviour)
