"""With `--write-back`, the writes of a failed queue must not replace a later write of that mount whose `close` succeeded.

A program writes records during an outage, until its first write has timed out and the later ones have not. It keeps its
descriptor. The outage ends, and another descriptor marks the last records while slow links still carry them. Control:
the first descriptor is closed before that. Promises: FS1, FS24. Kind: ordinary fault.
"""

import os
import time

from epochstore.files import FileSystem
from files_support import mount_container
from harness.loopback_links import limit_ports
from harness.namespaces import enter_network_namespace
from harness.process_faults import pause_servers
from support import IS_CONTROL, MIB, assert_equal, capture_refusal, run_case

RECORD, MARK = os.urandom(MIB), b"later write"
OFFSET_STEP, FILE_BYTES = 2 * MIB, 1024 * MIB
LINK_MBIT_PER_SECOND, MARK_COUNT = 40, 8


def check_behaviour(pool):
    files, offsets = FileSystem(pool.open_run()), [0]
    with (
        limit_ports({pool.get_port(index): LINK_MBIT_PER_SECOND for index in range(pool.server_count)}),
        mount_container(pool, "mount", "--write-back", "--timeout", "8") as mount,
    ):
        descriptor = os.open(mount / "file", os.O_WRONLY | os.O_CREAT)
        os.pwrite(descriptor, b"end", FILE_BYTES)
        os.fsync(descriptor)
        with pause_servers(pool):
            while not capture_refusal(lambda: os.pwrite(descriptor, RECORD, offsets[-1]), OSError):
                offsets.append(offsets[-1] + OFFSET_STEP)
                time.sleep(0.12)
        if IS_CONTROL:
            capture_refusal(lambda: os.close(descriptor), OSError)
        with open(mount / "file", "r+b", buffering=0) as file:
            for offset in offsets[-MARK_COUNT:]:
                os.pwrite(file.fileno(), MARK, offset)
        if not IS_CONTROL:
            capture_refusal(lambda: os.close(descriptor), OSError)
        lost_offsets = [it for it in offsets[-MARK_COUNT:] if files.cat_file("file", it, it + len(MARK)) != MARK]
        assert_equal(lost_offsets, [], "the offsets at which an earlier write has replaced the later one")
    return "the later writes are kept"


if __name__ == "__main__":
    enter_network_namespace()
    run_case(check_behaviour)
