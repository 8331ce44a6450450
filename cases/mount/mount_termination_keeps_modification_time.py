"""A write that a mount acknowledges after SIGTERM must advance the file's modification time, like one before it.

A program has files open, and overwrites them one after another while the mount gets SIGTERM. The mount exits with 0.
Promise: docs/use/files.md ("advances at sync, close and appends"), FS12. Control: the writes end before the signal.
Kind: plain use; `close_files` stores the times once, and the mount serves writes until it exits.
"""

import contextlib
import os
import threading
from concurrent.futures import ThreadPoolExecutor

from files_support import mount_container
from harness.mounts import Mount
from support import IS_CONTROL, LocalPool, assert_equal, assert_true, run_case

ROUND_COUNT, FILE_COUNT, SIGNAL_INDEX = 3, 48, 16


def write_during_termination(mount: Mount, names: list[str], data: bytes) -> list[str]:
    """Return the names of the files whose writes were acknowledged."""
    descriptors = {name: os.open(mount / name, os.O_WRONLY) for name in names}
    written_names, signal_event = [], threading.Event()

    def write_file(name: str) -> None:
        with contextlib.suppress(OSError):
            os.pwrite(descriptors[name], data, 0)
            written_names.append(name)
        if name == names[SIGNAL_INDEX]:
            signal_event.set()

    with ThreadPoolExecutor(4) as executor:
        executor.map(write_file, names)
        executor.shutdown() if IS_CONTROL else signal_event.wait()
        mount.process.terminate()
    assert_equal(mount.process.wait(60), 0, "the mount's exit status")
    for descriptor in descriptors.values():
        with contextlib.suppress(OSError):
            os.close(descriptor)
    return written_names


def check_behaviour(pool: LocalPool) -> str:
    names, stale_counts = [f"file{index}" for index in range(FILE_COUNT)], []
    with mount_container(pool, "observer") as observer:
        for name in names:
            (observer / name).write_bytes(b"-")
        for index in range(ROUND_COUNT):
            times, data = {name: (observer / name).stat().st_mtime_ns for name in names}, str(index).encode()
            with mount_container(pool, f"mount{index}") as mount:
                written_names = write_during_termination(mount, names, data)
            assert_true(all((observer / name).read_bytes() == data for name in written_names), "a write was lost")
            stale_counts.append(sum((observer / name).stat().st_mtime_ns == times[name] for name in written_names))
    assert_true(not any(stale_counts), f"new contents have the old modification time; files by round: {stale_counts}")
    return "each acknowledged write has advanced the modification time"


if __name__ == "__main__":
    run_case(check_behaviour, needs_mount_namespace=True)
