"""Helpers for the cases about array handles, and about reads of several processes."""

import multiprocessing
import subprocess

from support import MIB, assert_true

# From 192 MiB on, `epochstore put` writes a hidden array that then takes over the name.
REPLACEMENT_BYTES = 193 * MIB


def replace_array(path, fill_byte):
    """Run `epochstore put` with REPLACEMENT_BYTES copies of `fill_byte`, and return the epoch that it prints."""
    result = subprocess.run(["epochstore", "put", path, "-"], input=fill_byte * REPLACEMENT_BYTES, capture_output=True)
    assert_true(result.returncode == 0, f"unexpected failure of `put`: {result.stderr!r}")
    return int(result.stdout)


def serve_calls(open_handle, connection):
    handle = open_handle()
    connection.send(None)
    while True:
        function, arguments = connection.recv()
        try:
            connection.send((function(handle, *arguments), None))
        except Exception as error:
            connection.send((None, repr(error)))


class PeerProcess:
    """A client in another process, which shares no connection, cache or seen epoch with this one."""

    def __init__(self, open_handle):
        context = multiprocessing.get_context("spawn")
        self.connection, peer_connection = context.Pipe()
        self.process = context.Process(target=serve_calls, args=(open_handle, peer_connection))
        self.process.start()
        peer_connection.close()
        self.connection.recv()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.process.kill()

    def bind_function(self, function):
        """Return a function of `arguments` that calls `function(handle, *arguments)` in the other process."""

        def call_function(*arguments):
            self.connection.send((function, arguments))
            result, error = self.connection.recv()
            assert_true(error is None, f"{function.__name__}{arguments} failed in the other process with {error}")
            return result

        return call_function
