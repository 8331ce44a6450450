"""After Ctrl-C, the `with` block of an fsspec file must wait at most 1 s for the servers (PY4).

Fault: all servers pause for 8 s while a write is queued. In the control they do not pause.
"""

import contextlib
import signal
import threading

import epochstore
from epochstore.files import FileSystem
from support import IS_CONTROL, assert_true, run_case


def check_behaviour(pool):
    resumed_event = threading.Event()

    def resume_servers():
        resumed_event.set()
        for index in range(pool.server_count):
            pool.signal_server(index, signal.SIGCONT)

    file, timer = FileSystem(pool.open_run()).open("file", "wb"), threading.Timer(8, resume_servers)
    file.write(b"0")
    file.flush()
    for index in range(0 if IS_CONTROL else pool.server_count):
        pool.signal_server(index, signal.SIGSTOP)
    timer.start()
    with contextlib.suppress(KeyboardInterrupt, epochstore.Error), file:
        file.write(b"1")
        raise KeyboardInterrupt
    has_waited = resumed_event.is_set()
    timer.join()
    assert_true(not has_waited, "the block waited until the servers resumed")
    return "the block ended without the servers"


if __name__ == "__main__":
    run_case(check_behaviour)
