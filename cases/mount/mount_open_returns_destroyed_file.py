"""An open that races with this mount's unlink fails with ENOENT, or returns a usable descriptor (FS19).

In each round, one thread removes a file while another opens and reads it, through one mount.
Control: the open returns before the removal begins. Kind: plain concurrent use.
"""

import contextlib
import os
import random
import time
from concurrent.futures import ThreadPoolExecutor

from files_support import mount_container
from support import IS_CONTROL, CaseFailure, assert_equal, run_case


def check_behaviour(pool):
    with mount_container(pool, "first") as first, ThreadPoolExecutor(1) as executor:
        path, deadline, round_count = first / "file", time.monotonic() + 20, 0
        while time.monotonic() < deadline:
            round_count += 1
            executor.submit(path.write_bytes, b"data").result()
            start_time = time.monotonic()
            path.stat()
            duration = time.monotonic() - start_time
            removal = executor.submit(path.stat if IS_CONTROL else path.unlink)
            time.sleep(random.uniform(0, duration))
            with contextlib.suppress(FileNotFoundError):
                descriptor = os.open(path, os.O_RDONLY)
                try:
                    if IS_CONTROL:
                        removal.result()
                        path.unlink()
                    assert_equal(os.read(descriptor, 4), b"data", "contents")
                except OSError as error:
                    raise CaseFailure(f"round {round_count}: read after a successful open: {error.strerror}") from error
                finally:
                    os.close(descriptor)
            removal.result()
    return f"{round_count} rounds"


if __name__ == "__main__":
    run_case(check_behaviour)
