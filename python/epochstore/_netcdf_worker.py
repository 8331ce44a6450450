"""Worker processes, in which imports and exports call the NetCDF and HDF5 libraries.

The libraries are not thread-safe, and can crash on a corrupt file or a full disk. `multiprocessing` is unsuitable: it
either forks a caller that has threads, or runs the caller's main script again.
"""

from __future__ import annotations

import contextlib
import os
import pickle
import select
import shutil
import signal
import subprocess
import sys
import threading
from collections.abc import Callable, Iterator
from typing import Any, Self, TypeVar, cast

from epochstore.errors import Error, InvalidArgumentError

ResultT = TypeVar("ResultT")


@contextlib.contextmanager
def translate_errors(subject: str) -> Iterator[None]:
    """Prefix errors with `subject`. The libraries report unreadable input with many exception types."""
    try:
        yield
    except Error as error:
        raise type(error)(f"{subject}: {error}") from error
    except Exception as error:
        raise InvalidArgumentError(f"{subject}: {type(error).__name__}: {error}") from error


class Worker:
    """A process that runs one call at a time. If its parent dies, it removes `temporary_directory` and exits."""

    def __init__(self, temporary_directory: str = "") -> None:
        self._process = subprocess.Popen(
            [sys.executable, "-P", "-c", f"from {__name__} import serve_calls; serve_calls()", temporary_directory],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            env=os.environ | {"PYTHONPATH": os.pathsep.join(map(str, sys.path)), "OPENBLAS_NUM_THREADS": "1"},
            # Ctrl-C, and other signals to the process group, must reach only the parent.
            process_group=0,
        )

    def call_function(self, function: Callable[..., ResultT], *arguments: Any) -> ResultT:
        """Return the result of a module-level function, or raise its exception."""
        assert self._process.stdin and self._process.stdout
        request = pickle.dumps((function, arguments))
        try:
            self._process.stdin.write(request)
            self._process.stdin.flush()
            result = pickle.load(self._process.stdout)
        except (BrokenPipeError, EOFError, pickle.UnpicklingError):
            status = self._process.wait()
            cause = f"signal {-status} ({signal.strsignal(-status)})" if status < 0 else f"status {status}"
            raise Error(f"the worker process that accesses the file ended with {cause}") from None
        if isinstance(result, Exception):
            raise result
        return cast(ResultT, result)

    def kill_process(self) -> None:
        """End the process, and with it a call in another thread. Completed calls have left nothing to flush."""
        self._process.kill()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        with contextlib.suppress(BrokenPipeError), self._process:
            self.kill_process()


def serve_calls() -> None:
    """The main function of a worker."""
    # A batch system signals all processes of a job. This one must outlive its parent to remove the temporary directory.
    for signal_number in (signal.SIGHUP, signal.SIGINT, signal.SIGTERM):
        signal.signal(signal_number, signal.SIG_IGN)
    # The libraries print diagnostics to standard output.
    replies = os.fdopen(os.dup(1), "wb")
    os.dup2(os.open(os.devnull, os.O_WRONLY), 1)
    monitor = threading.Thread(target=_exit_with_parent, args=(sys.argv[1],), daemon=True)
    monitor.start()
    with contextlib.suppress(EOFError, BrokenPipeError):
        while True:
            function, arguments = pickle.load(sys.stdin.buffer)
            try:
                result = function(*arguments)
            except Exception as error:
                result = error
            replies.write(pickle.dumps(result))
            replies.flush()
    monitor.join()


def _exit_with_parent(temporary_directory: str) -> None:
    poller = select.poll()
    poller.register(sys.stdin, select.POLLHUP)
    poller.poll()
    if temporary_directory:
        shutil.rmtree(temporary_directory, ignore_errors=True)
    os._exit(1)
