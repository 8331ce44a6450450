"""A handled signal does not interrupt an append, also if the mount runs in its own PID namespace (FS17, FS6).

A program with a timer of 0.2 s appends numbered lines while two of six servers pause for 4 s. Python repeats a call after
EINTR. Each line must be stored once. Control: the mount shares the program's PID namespace. The case needs root.
Kind: two paused servers; a mount in a container cannot read the caller's signals, and treats each as fatal.
"""

import collections
import os
import signal
import subprocess
import threading
import time
from pathlib import Path

from support import IS_CONTROL, assert_true, run_case, run_process, wait_until


def pause_servers(pool):
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGALRM])
    for indexes in ((0, 1), (2, 3), (4, 5)):
        time.sleep(1)
        for signal_number, delay in ((signal.SIGSTOP, 4), (signal.SIGCONT, 0)):
            for index in indexes:
                pool.signal_server(index, signal_number)
            time.sleep(delay)
        pool.run_command("wait", "--all-up", "--timeout", 40, check=False)


def check_behaviour(pool):
    pool.run_command("container", "create", "run")
    directory = Path("first").absolute()
    directory.mkdir()
    prefix = [] if IS_CONTROL else ["unshare", "--pid", "--fork", "--kill-child"]
    process = subprocess.Popen([*prefix, "epochstore", "mount", "run", directory])
    try:
        assert_true(wait_until(directory.is_mount, timeout_seconds=30), "unexpected failure of the mount")
        descriptor, line_count = os.open(directory / "log", os.O_WRONLY | os.O_APPEND | os.O_CREAT), 0
        faults = threading.Thread(target=pause_servers, args=(pool,))
        faults.start()
        signal.signal(signal.SIGALRM, lambda *_: None)
        signal.setitimer(signal.ITIMER_REAL, 0.2, 0.2)
        while faults.is_alive():
            os.write(descriptor, b"line %d\n" % line_count)
            line_count += 1
        signal.setitimer(signal.ITIMER_REAL, 0)
        os.close(descriptor)
        counts = collections.Counter((directory / "log").read_bytes().splitlines())
    finally:
        run_process("fusermount3", "-u", "-z", directory)
        process.kill()
    assert_true(len(counts) == line_count, f"unexpected count of distinct lines: {len(counts)} of {line_count}")
    duplicates = [line.decode() for line, count in counts.items() if count > 1]
    detail = f"{len(duplicates)} of {line_count} lines are stored more than once: {duplicates[:5]}"
    assert_true(not duplicates, detail)
    return detail


if __name__ == "__main__":
    run_case(check_behaviour)
