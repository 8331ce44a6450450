"""A read on a mount that outlasts the history window is complete, unless the bytes that it has returned have changed.

The mount is paused during a read of a whole file until the horizon has passed the read's epoch. Meanwhile another host writes
another file, the file's last byte, or its first and last bytes.
Kind: a paused client. The control does not wait for the horizon. The case needs root.
"""

import mmap
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import epochstore
from files_support import mount_container
from support import IS_CONTROL, MIB, LocalPool, assert_true, capture_refusal, run_case, wait_until

BYTE_COUNT = 128 * MIB
LAST_OFFSET = BYTE_COUNT - 1
SPARSE_BYTE_COUNT = 3 * MIB


def write_bytes(path: Path, offsets: list[int], value: bytes) -> None:
    path.touch()
    with open(path, "r+b", 0) as file:
        for offset in offsets:
            os.pwrite(file.fileno(), value, offset)
            os.fsync(file.fileno())


def wait_for_horizon(pool: LocalPool) -> None:
    """Overwrite a value, and wait until the epoch of its first version has been reclaimed."""
    if IS_CONTROL:
        return
    probe = pool.open_run().open_object(1)
    epoch = probe.put("dkey", "akey", b"old")
    probe.put("dkey", "akey", b"new")

    def is_reclaimed() -> bool:
        return (
            capture_refusal(lambda: probe.get("dkey", "akey", epoch=epoch), epochstore.EpochReclaimedError) is not None
        )

    assert_true(wait_until(is_reclaimed, timeout_seconds=60), f"epoch {epoch} was not reclaimed")


def check_behaviour(pool: LocalPool) -> str:
    pool.run_command("container", "create", "run", "--history-window", 3600 if IS_CONTROL else 1)
    results = []
    with mount_container(pool, "first") as first, mount_container(pool, "second") as second:
        # The read can end before the pause, so the old bytes are always valid.
        for name, offsets, expected in [
            ("other", [0], b"11"),
            ("data", [LAST_OFFSET], b"12"),
            ("data", [0, LAST_OFFSET], b"1\0"),
        ]:
            write_bytes(second / "data", [0, LAST_OFFSET], b"1")
            buffer = mmap.mmap(-1, BYTE_COUNT + MIB)
            with open(first / "data", "rb", 0) as file, ThreadPoolExecutor(1) as executor:
                pending_read = executor.submit(file.readinto, buffer)
                while buffer[0] == 0 and not pending_read.done():
                    time.sleep(0.001)
                first.process.send_signal(signal.SIGSTOP)
                try:
                    write_bytes(second / name, offsets, b"2")
                    # During the second wait, the file's groups apply the first horizon.
                    for _ in range(2):
                        wait_for_horizon(pool)
                finally:
                    first.process.send_signal(signal.SIGCONT)
                byte_count = pending_read.result()
            values = bytes([buffer[0], buffer[LAST_OFFSET]])
            results.append(
                f"after writes to {name} at {offsets}, a read returned {byte_count} bytes with the ends {values!r}"
            )
            assert_true(values in (b"11", expected) and (byte_count == BYTE_COUNT) == (values[1] != 0), results[-1])
        # The latest epoch of these files' idle data groups is below the horizon of their records' groups.
        names = [f"sparse-{index}" for index in range(3)]
        for name in names:
            write_bytes(second / name, [SPARSE_BYTE_COUNT - 1], b"1")
        wait_for_horizon(pool)
        for name in names:
            (second / name).chmod(0o600)
        wait_for_horizon(pool)
        for name in names:
            with open(first / name, "rb", 0) as file:
                byte_count = len(file.read(SPARSE_BYTE_COUNT))
            assert_true(byte_count == SPARSE_BYTE_COUNT, f"a read of the idle file {name} returned {byte_count} bytes")
    return "; ".join(results)


if __name__ == "__main__":
    run_case(check_behaviour)
