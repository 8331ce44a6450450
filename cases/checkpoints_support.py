"""Helpers that the checkpoint cases share."""

import contextlib
import pickle
import threading
from concurrent.futures import ThreadPoolExecutor

from harness.compilers import compile_program, get_link_flags

# Below the 5 s for which a commit waits for a worker (PY6).
COMMIT_DELAY_SECONDS_MAX = 2


def attach_copy(handle):
    """Return another writer of an attempt, or another reader of a checkpoint, as a worker process would get it."""
    return pickle.loads(pickle.dumps(handle))


@contextlib.contextmanager
def start_delayed_commit(checkpoint):
    """Yield a background commit that waits for a flushed worker to leave its `with` block.

    The worker has its own thread. It leaves when the caller's block ends, or after COMMIT_DELAY_SECONDS_MAX, so calls in
    the caller's block may wait for the commit.
    """
    worker, flush_event, exit_event = attach_copy(checkpoint), threading.Event(), threading.Event()

    def run_worker():
        try:
            with worker:
                worker.flush()
                flush_event.set()
                exit_event.wait(COMMIT_DELAY_SECONDS_MAX)
        finally:
            flush_event.set()

    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(run_worker)
        flush_event.wait()
        try:
            yield checkpoint.start_commit()
        finally:
            exit_event.set()
        future.result()


def compile_c_program(source):
    """Compile `source` against the C library, and return the path of the executable."""
    return compile_program("cc", "main.c", source, *get_link_flags())
