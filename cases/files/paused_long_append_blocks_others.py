"""An append must not wait for a paused process that has reserved the file's end for a long append (P6).

The long append's first commit is delayed by 3 s and loses to a short append. Its process is paused after the commit of its
reservation. Expected: the next short append ends within 4 s, and the long one succeeds once its process has resumed.
Control: the process is paused at its first commit, so it has no reservation.
"""

import signal
import sys
import threading
import time

from epochstore.files import FileSystem
from harness.namespaces import enter_network_namespace
from request_delay_support import GROUP_REQUEST, RequestDelay, is_commit_request
from support import IS_CONTROL, MIB, assert_equal, assert_true, run_case

CLIENT_SOURCE = f"""
import epochstore.files
with epochstore.files.FileSystem(epochstore.connect().container("run")).open("log", "ab") as file:
    print(flush=True)
    input()
    file.write(b"y" * {MIB})
"""
COMMIT_DELAY_SECONDS = 3
WAIT_SECONDS_MAX = 4


def append_line(files):
    with files.open("log", "ab") as file:
        file.write(b"line\n")


def pause_after_reservation(delay, process):
    """The reservation is the first commit that follows a read. The process is paused at the commit after it."""
    commit_count, pause_event = None, threading.Event()

    def observe_request(message):
        nonlocal commit_count
        if message[0] == GROUP_REQUEST and not is_commit_request(message):
            commit_count = commit_count or 0
        elif is_commit_request(message) and commit_count is not None:
            commit_count += 1
            if commit_count == 2:
                process.send_signal(signal.SIGSTOP)
                pause_event.set()
                return True
        return False

    delay.predicate = observe_request
    delay.release_event, first_release_event = threading.Event(), delay.release_event
    first_release_event.set()
    assert_true(pause_event.wait(30), "the long append has not made two further commits")


def check_behaviour(pool):
    files, delay = FileSystem(pool.open_run()), RequestDelay(pool)
    append_line(files)
    process = delay.start_process(sys.executable, "-c", CLIENT_SOURCE)
    process.stdout.readline()
    delay.delay_requests(is_commit_request)
    print(file=process.stdin, flush=True)
    delay.wait_for_request()
    append_line(files)
    time.sleep(COMMIT_DELAY_SECONDS)
    if IS_CONTROL:
        process.send_signal(signal.SIGSTOP)
    else:
        pause_after_reservation(delay, process)
    start_time = time.monotonic()
    append_line(files)
    seconds = time.monotonic() - start_time
    delay.release_requests()
    process.send_signal(signal.SIGCONT)
    assert_equal(process.communicate()[1], "", "the errors of the long append")
    assert_true(files.cat_file("log") == b"line\n" * 3 + b"y" * MIB, "the file lacks an append, or has another order")
    assert_true(seconds < WAIT_SECONDS_MAX, f"the short append has waited {seconds:.1f} s for the paused process")
    return f"the short append took {seconds:.1f} s"


if __name__ == "__main__":
    enter_network_namespace()
    run_case(check_behaviour)
