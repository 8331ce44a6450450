"""The count that an append returns must equal the bytes that it has stored, also if SIGTERM ends the mount (FS12, FS13).

Control: a record is one FUSE request.
Kind: plain use; the first request commits the whole call, and the mount exits before it has answered the others.
"""

import os
import signal
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from files_support import mount_container
from support import IS_CONTROL, MIB, LocalPool, assert_true, run_case, wait_until

ROUND_COUNT, THREAD_COUNT = 6, 4
RECORD = b"r" * (MIB // 2 if IS_CONTROL else 8 * MIB)


def append_records(path: Path) -> int | None:
    """Return the sum of all counts after a short one, or None after an error."""
    total_bytes = 0
    try:
        descriptor = os.open(path, os.O_WRONLY | os.O_APPEND)
        while total_bytes % len(RECORD) == 0:
            total_bytes += os.write(descriptor, RECORD)
    except OSError:
        return None
    return total_bytes


def check_counts(pool: LocalPool, signal_number: signal.Signals) -> str:
    names = [f"log{rank}" for rank in range(THREAD_COUNT)]
    with mount_container(pool, "observer") as observer:
        for index in range(ROUND_COUNT):
            paths = [observer / f"{name}-{index}" for name in names]
            for path in paths:
                path.touch()
            with ThreadPoolExecutor(THREAD_COUNT) as executor, mount_container(pool, f"mount{index}") as mount:
                results = executor.map(append_records, [mount / path.name for path in paths])
                has_record = wait_until(lambda paths=paths: any(path.stat().st_size for path in paths), 60)
                assert_true(has_record, "unexpected absence of a record after 60 s")
                mount.process.send_signal(signal_number)
                mount.process.wait(60)
            for path, total_bytes in zip(paths, results, strict=True):
                size = path.stat().st_size
                assert_true(
                    total_bytes in (None, size), f"a short count gave total_bytes={total_bytes}, but size={size}"
                )
    return "each returned count equals the stored bytes"


def check_behaviour(pool: LocalPool) -> str:
    return check_counts(pool, signal.SIGTERM)


if __name__ == "__main__":
    run_case(check_behaviour, server_count=5, needs_mount_namespace=True)
