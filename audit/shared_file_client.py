"""Clients that all create, append to, truncate, replace, remove and read the same path."""

from __future__ import annotations

import contextlib
import errno
import random
import time
import zlib
from collections.abc import Iterator
from typing import Any

import epochstore
from audit.file_client import FileSystemCalls
from audit.history import load_calls, select_calls
from audit.payload import generate_bytes
from audit.workload import SHARED_FILE_KINDS, Client, draw_tag

# The path changes this often, so that it has few undecided calls. The check's time is exponential in their count.
_PATH_LIFETIME_SECONDS = 5
_LENGTH_EXPONENT_MAX = 21
_MEAN_DELAY_SECONDS = 0.02


class _SharedFileCalls(FileSystemCalls):
    """The logged form of each call."""

    def read_file(self, path: str) -> None:
        with self._record_call("read_shared", path) as result, self.tree.open(path, "rb") as file:
            data = file.read()
            result.update(length=len(data), checksum=zlib.crc32(data))

    def append_bytes(self, path: str, tag: int, length: int) -> None:
        open_time = time.monotonic()
        with self.log.record_call("create_shared", path=path):
            file = self.tree.open(path, "ab")
        with self._record_call("append_shared", path, tag=tag, length=length, open_time=open_time), file:
            file.write(generate_bytes(tag, 0, length))

    def truncate_file(self, path: str, length: int) -> None:
        with self._record_call("truncate_shared", path, length=length), self.tree.open(path, "r+b") as file:
            file.truncate(length)

    def replace_file(self, path: str, tag: int, length: int) -> None:
        """Rename a file whose write is still queued."""
        with self.log.record_call("create_source"):
            file = self.tree.open(f"source-{tag}", "xb")
            file.write(generate_bytes(tag, 0, length))
        with self._record_call("replace_shared", path, tag=tag, length=length):
            self.tree.replace(file.path, path)
        with self._record_call("close_source", path):
            file.close()

    def remove_file(self, path: str) -> None:
        with self._record_call("remove_shared", path):
            self.tree.rm_file(path)

    @contextlib.contextmanager
    def _record_call(self, kind: str, path: str, **arguments: Any) -> Iterator[dict[str, Any]]:
        """Log a missing path, and a file that was removed after its open, as results."""
        with self.log.record_call(kind, path=path, **arguments) as result:
            try:
                yield result
            except OSError as error:
                if error.errno not in (errno.ENOENT, errno.ESTALE):
                    raise
                result["errno"] = errno.errorcode[error.errno]


def _draw_length(generator: random.Random) -> int:
    return int(2 ** generator.uniform(0, _LENGTH_EXPONENT_MAX))


def run_shared_file_client(client: Client) -> None:
    calls, generator = _SharedFileCalls(client), client.create_generator()
    while client.wait_while_running(generator.expovariate(1 / _MEAN_DELAY_SECONDS)):
        path, choice = f"shared-{int(time.monotonic() / _PATH_LIFETIME_SECONDS)}", generator.random()
        # The log has the error, and the checks decide whether it is allowed.
        with contextlib.suppress(epochstore.Error):
            if choice < 0.6:
                calls.append_bytes(path, draw_tag(generator), _draw_length(generator))
            elif choice < 0.8:
                calls.truncate_file(path, _draw_length(generator) - 1)
            elif choice < 0.92:
                calls.replace_file(path, draw_tag(generator), _draw_length(generator))
            else:
                calls.remove_file(path)
            calls.read_file(path)


def read_all_shared_files(client: Client) -> None:
    calls = _SharedFileCalls(client)
    paths = {call.arguments["path"] for call in select_calls(load_calls(client.directory), *SHARED_FILE_KINDS)}
    for path in sorted(paths):
        with contextlib.suppress(epochstore.Error):
            calls.read_file(path)
