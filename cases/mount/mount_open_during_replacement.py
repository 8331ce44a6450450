"""Readers on one mount can always read a file that the same mount replaces with `rename` (FS7, FS19).

One process publishes versions with write, close and rename, and four others on the same mount open, read and close the
file. No call may fail. Control: the readers do not run during `rename`.
Kind: plain use; a race between one reader's `close` and another's `open`.
"""

import collections
import contextlib
import errno
import os
import random
import time

from files_support import PROCESSES, mount_container, run_in_background
from support import IS_CONTROL, assert_true, run_case

CONTENTS = b"x" * 1000


def read_repeatedly(stop_event, path, lock, results):
    counts = collections.Counter()
    while not stop_event.is_set():
        call_name = "open"
        try:
            with lock if IS_CONTROL else contextlib.nullcontext():
                file = open(path, "rb", buffering=0)
            with file:
                call_name = "read"
                time.sleep(random.choice([0, 0, 0.02]))
                counts["success" if file.read(2000) == CONTENTS else "wrong contents"] += 1
        except OSError as error:
            counts[f"{call_name}: {errno.errorcode[error.errno]}"] += 1
        time.sleep(random.uniform(0, 0.02))
    results.put(counts)


def check_behaviour(pool):
    lock, results, rename_count = PROCESSES.Lock(), PROCESSES.Queue(), 0
    with mount_container(pool, "first") as mount:
        (mount / "status").write_bytes(CONTENTS)
        with run_in_background(read_repeatedly, [(mount / "status", lock, results)] * 4):
            deadline = time.monotonic() + 40
            while time.monotonic() < deadline:
                (mount / "status.new").write_bytes(CONTENTS)
                with lock:
                    os.rename(mount / "status.new", mount / "status")
                rename_count += 1
    counts = sum((results.get() for _ in range(4)), collections.Counter())
    detail = f"results during {rename_count} renames: {dict(counts)}"
    assert_true(set(counts) == {"success"}, detail)
    return detail


if __name__ == "__main__":
    run_case(check_behaviour)
