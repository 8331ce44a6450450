"""Ctrl-C must interrupt `put_file` during an outage, without a wait for the client's timeout.

Expected: `KeyboardInterrupt` within 15 s, with a timeout of 30 s. Promise: PY4. Fault: all servers pause during the upload.
In the control they resume at the signal. The removal of the staged file waits for the servers.
"""

import os
import signal
import threading
import time
from pathlib import Path

from fsspec.callbacks import Callback

from epochstore.files import FileSystem
from support import IS_CONTROL, MIB, assert_true, capture_refusal, run_case


def check_behaviour(pool):
    tree, signal_times = FileSystem(pool.open_run(timeout=30)), []
    Path("source").write_bytes(os.urandom(MIB))

    def signal_servers(signal_number):
        for index in range(pool.server_count):
            pool.signal_server(index, signal_number)

    def send_interrupt():
        signal_times.append(time.monotonic())
        os.kill(os.getpid(), signal.SIGINT)
        if IS_CONTROL:
            signal_servers(signal.SIGCONT)

    class PauseCallback(Callback):
        def set_size(self, size):
            signal_servers(signal.SIGSTOP)
            threading.Timer(1, send_interrupt).start()

    signal.signal(signal.SIGINT, signal.default_int_handler)
    try:
        capture_refusal(lambda: tree.put_file("source", "target", PauseCallback()), KeyboardInterrupt)
    finally:
        signal_servers(signal.SIGCONT)
    delay_seconds = time.monotonic() - signal_times[0]
    detail = f"put_file ended {delay_seconds:.0f} s after Ctrl-C"
    assert_true(delay_seconds < 15, detail)
    return detail


if __name__ == "__main__":
    run_case(check_behaviour)
