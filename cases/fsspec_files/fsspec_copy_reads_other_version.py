"""A pickled or forked fsspec handle must read what its original reads, or fail.

A file system at the snapshot "published" is copied to a worker, after that name has been moved to a newer state.
An open file is pickled, and then replaced by a rename. The control changes neither.
Promises: B2, FM11 (reads at a snapshot are repeatable), FS3 (a read fails once the file is replaced), PY5.
Kind: plain use, a publisher and a reader with workers.
"""

import multiprocessing
import pickle
import time

import epochstore
from epochstore.files import FileSystem
from python_support import start_process
from support import IS_CONTROL, assert_true, run_case

OLD_DATA, NEW_DATA = b"old-old-", b"NEW+NEW+"


def read_unless_refused(read_data):
    try:
        return read_data()
    except (OSError, epochstore.Error):
        return None


def check_behaviour(pool):
    run = pool.open_run()
    latest = FileSystem(run)
    latest.pipe_file("state", OLD_DATA)
    run.create_snapshot("day-1")
    run.create_snapshot("published")
    published = FileSystem(run, snapshot="published")
    file = latest.open("state", "rb")
    head = file.read(4)
    pickled_system, pickled_file = pickle.dumps(published), pickle.dumps(file)
    if not IS_CONTROL:
        latest.pipe_file("state.tmp", NEW_DATA)
        latest.replace("state.tmp", "state")
        run.delete_snapshot("published")
        run.create_snapshot("published")
    time.sleep(1.5)
    queue = multiprocessing.Queue()
    start_process(lambda: queue.put(read_unless_refused(lambda: published.cat_file("state"))))
    results = {
        "original file system": read_unless_refused(lambda: published.cat_file("state")),
        "forked file system": queue.get(timeout=60),
        "unpickled file system": read_unless_refused(lambda: pickle.loads(pickled_system).cat_file("state")),
        "original file": read_unless_refused(lambda: head + file.read()),
        "unpickled file": read_unless_refused(lambda: head + pickle.loads(pickled_file).read()),
    }
    assert_true(set(results.values()) <= {OLD_DATA, None}, f"expected {OLD_DATA} or an error (None), got {results}")
    return f"results: {results}"


if __name__ == "__main__":
    run_case(check_behaviour)
