"""A call whose buffer is a mapping does not fail with EFAULT while two servers pause (FM1, FS15, FS17).

A program with a timer of 0.2 s copies a read-only mapping to a local file with `pwrite`. The documented result of a signal
is EINTR, after which Python repeats the call. Control: no timer.
Kind: two paused servers; the mount interrupts a page read, which the kernel can report only as a bad address.
"""

import collections
import errno
import mmap
import os
import signal
import time

from files_support import PROCESSES, mount_container, run_in_background
from support import IS_CONTROL, MIB, assert_true, run_case


def copy_repeatedly(stop_event, path, results):
    view = memoryview(mmap.mmap(os.open(path, os.O_RDONLY), 0, prot=mmap.PROT_READ))
    output, counts = os.open("copy", os.O_WRONLY | os.O_CREAT), collections.Counter()
    signal.signal(signal.SIGALRM, lambda *_: None)
    signal.setitimer(signal.ITIMER_REAL, 0 if IS_CONTROL else 0.2, 0.2)
    while not stop_event.wait(0.005):
        for offset in range(0, len(view), MIB // 8):
            try:
                os.pwrite(output, view[offset : offset + 4096], 0)
                counts["success"] += 1
            except OSError as error:
                counts[errno.errorcode[error.errno]] += 1
    signal.setitimer(signal.ITIMER_REAL, 0)
    results.put(counts)


def check_behaviour(pool):
    results = PROCESSES.Queue()
    with mount_container(pool, "first") as mount:
        for index in range(3):
            (mount / f"data{index}").write_bytes(b"x" * (8 * MIB))
        with run_in_background(copy_repeatedly, [(mount / f"data{index}", results) for index in range(3)]):
            for indexes in ((0, 1), (2, 3), (4, 5), (0, 3), (1, 4), (2, 5)):
                time.sleep(1)
                for signal_number, delay in ((signal.SIGSTOP, 5), (signal.SIGCONT, 0)):
                    for index in indexes:
                        pool.signal_server(index, signal_number)
                    time.sleep(delay)
                pool.run_command("wait", "--all-up", "--timeout", 20, check=False)
    counts = sum((results.get(timeout=10) for _ in range(3)), collections.Counter())
    assert_true(set(counts) == {"success"}, f"results of pwrite: {dict(counts)}")
    return f"results of pwrite: {dict(counts)}"


if __name__ == "__main__":
    run_case(check_behaviour)
