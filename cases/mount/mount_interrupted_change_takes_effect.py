"""A write, truncation or `fchmod` that fails with EINTR has changed nothing (FS17; POSIX write()).

Each call gets a handled signal while all servers are paused. Control: no signal. Kind: a pause of 2 s.
"""

import ctypes
import errno
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from files_support import mount_container
from harness.process_faults import pause_servers
from support import IS_CONTROL, assert_equal, run_case, wait_until

# Python's own functions repeat a call after EINTR.
LIBC = ctypes.CDLL(None, use_errno=True)
CALLS = {"write": (b"longer", ctypes.c_size_t(6)), "ftruncate": (ctypes.c_long(1),), "fchmod": (0o700,)}


def call_function(name, descriptor):
    return "success" if LIBC[name](descriptor, *CALLS[name]) >= 0 else errno.errorcode[ctypes.get_errno()]


def read_attributes(path):
    status = path.stat()
    return status.st_size, status.st_mode


def run_signalled_call(pool, path, name):
    """Return the call's result, and whether the file has changed."""
    path.write_bytes(b"data")
    initial_attributes = read_attributes(path)
    with path.open("r+b", buffering=0) as file, ThreadPoolExecutor(1) as executor:
        thread_id = executor.submit(threading.get_ident).result()
        with pause_servers(pool):
            call = executor.submit(call_function, name, file.fileno())
            time.sleep(0.3)
            if not IS_CONTROL:
                signal.pthread_kill(thread_id, signal.SIGUSR1)
            time.sleep(1.7)
        return call.result(), bool(wait_until(lambda: read_attributes(path) != initial_attributes, timeout_seconds=10))


def check_behaviour(pool):
    signal.signal(signal.SIGUSR1, lambda *_: None)
    with mount_container(pool, "first") as mount:
        results = {name: run_signalled_call(pool, mount / name, name) for name in CALLS}
    unexpected = {
        name: result for name, result in results.items() if result not in [("success", True), ("EINTR", False)]
    }
    assert_equal(unexpected, {}, "results that contradict the file's state")
    return str(results)


if __name__ == "__main__":
    run_case(check_behaviour)
