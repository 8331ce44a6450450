"""A write that has failed does not take effect afterwards (FS13).

All servers are paused for longer than the mount's timeout. Control: no pause.
Kind: an outage; the commit is already in the leader's socket, and no message can recall it.
"""

import time

from files_support import mount_container
from harness.process_faults import pause_servers
from support import IS_CONTROL, assert_equal, capture_refusal, run_case


def check_behaviour(pool):
    with (
        mount_container(pool, "first", "--timeout", "10") as first,
        mount_container(pool, "second") as second,
        open(first / "file", "wb", buffering=0) as file,
    ):
        # The first overwrite stores a modification time, so the next one sends only its own commit.
        for _ in range(2):
            file.write(b"old")
            file.seek(0)
        with pause_servers(pool, [] if IS_CONTROL else None):
            error = capture_refusal(lambda: file.write(b"new"), OSError)
        time.sleep(2)
        assert_equal((second / "file").read_bytes(), b"old" if error else b"new", "contents after the write")
    return "the contents match the write's result"


if __name__ == "__main__":
    run_case(check_behaviour)
