"""An explicit modification time must last, also if the preceding `close` has timed out during a stall of the pool.

Copy programs such as tar and rsync write, close, and then set the time. All servers are paused for 4 s before the closes.
The control has no pause. Promises: FS7; docs/use/files.md, "A file's modification time advances at sync, close and appends".
Kind: one ordinary fault.
"""

import os
import signal
import threading
import time

from files_support import mount_container
from harness.process_faults import pause_servers
from support import IS_CONTROL, assert_true, run_case

FILE_COUNT, ROUND_COUNT, EXPLICIT_TIME = 32, 4, 1_000_000_000


def check_behaviour(pool):
    signal.signal(signal.SIGUSR1, lambda *_: None)
    with mount_container(pool, "mount") as mount:
        for round_index in range(ROUND_COUNT):
            paths = [mount / f"file-{round_index}-{index}" for index in range(FILE_COUNT)]
            descriptors = [os.open(path, os.O_WRONLY | os.O_CREAT) for path in paths]
            other_descriptor = os.open(mount / "other", os.O_WRONLY | os.O_CREAT)
            for descriptor in descriptors:
                os.write(descriptor, b"data")

            def finish_file(descriptor):
                duplicate = os.dup(descriptor)
                os.close(descriptor)
                os.utime(duplicate, (EXPLICIT_TIME, EXPLICIT_TIME))
                os.close(duplicate)

            with pause_servers(pool, [] if IS_CONTROL else None):
                # An interrupted write continues in the background, and later changes wait for it.
                interrupted = threading.Thread(target=os.pwrite, args=[other_descriptor, b"data", 0])
                interrupted.start()
                time.sleep(0.1)
                if interrupted.is_alive():
                    signal.pthread_kill(interrupted.ident, signal.SIGUSR1)
                time.sleep(1.3)
                threads = [threading.Thread(target=finish_file, args=[descriptor]) for descriptor in descriptors]
                for thread in threads:
                    thread.start()
                time.sleep(2.6)
            for thread in [*threads, interrupted]:
                thread.join()
            time.sleep(3)
            wrong_count = sum(path.stat().st_mtime != EXPLICIT_TIME for path in paths)
            assert_true(
                wrong_count == 0,
                f"round {round_index}: {wrong_count} of {FILE_COUNT} files have lost the time that utime set",
            )
    return f"{ROUND_COUNT * FILE_COUNT} files have their explicit time"


if __name__ == "__main__":
    run_case(check_behaviour)
