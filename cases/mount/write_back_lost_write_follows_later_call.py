"""With `--write-back`, no write of a failed queue may take effect after a later read on that mount has missed it.

One block of the queue has a commit for each chunk of the file, and the network delays all of them beyond the mount's
timeout. Control: they arrive before the read. Promises: FS13, FS24. Kind: delayed requests.
"""

import os
import time

from epochstore.files import FileSystem
from harness.namespaces import enter_network_namespace
from request_delay_support import RequestDelay, is_commit_request, mount_through_proxy
from support import IS_CONTROL, assert_equal, assert_true, capture_refusal, run_case

DATA, CHUNK_BYTES = b"delayed write", 1 << 30
OFFSETS = range(0, 6 * CHUNK_BYTES, CHUNK_BYTES)


def find_records(path):
    # The delay also blocks the later requests of its connection, until the mount replaces that.
    deadline = time.monotonic() + 60
    while True:
        try:
            with open(path, "rb", buffering=0) as file:
                return [os.pread(file.fileno(), len(DATA), offset) == DATA for offset in OFFSETS]
        except OSError:
            if time.monotonic() > deadline:
                raise


def check_behaviour(pool):
    files, delay = FileSystem(pool.open_run()), RequestDelay(pool)
    os.environ["EPOCHSTORE_TIMEOUT"] = "3"
    with mount_through_proxy(delay, "run", "mount", "--write-back") as mount:
        descriptor = os.open(mount / "file", os.O_WRONLY | os.O_CREAT)
        os.pwrite(descriptor, b"end", OFFSETS.stop)
        os.fsync(descriptor)
        delay.delay_requests(lambda message: is_commit_request(message) and DATA in message)
        for offset in OFFSETS:
            os.pwrite(descriptor, DATA, offset)
        assert_true(capture_refusal(lambda: os.fsync(descriptor), OSError), "unexpected success of the delayed writes")
        if IS_CONTROL:
            delay.release_requests()
            time.sleep(1)
        records = find_records(mount / "file")
        delay.release_requests()
        time.sleep(1)
        stored_records = [files.cat_file("file", offset, offset + len(DATA)) == DATA for offset in OFFSETS]
        assert_equal(stored_records, records, "the presence of each record after the mount's read")
    return f"the file keeps {sum(records)} of {len(records)} records"


if __name__ == "__main__":
    enter_network_namespace()
    run_case(check_behaviour)
