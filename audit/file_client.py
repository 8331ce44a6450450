"""The client of files, and the reader of everything that it wrote. Each path has one writer, and each file one tag."""

from __future__ import annotations

import contextlib
import itertools
import random

import epochstore
from audit.history import load_calls, select_calls
from audit.payload import encode_runs, generate_bytes
from audit.workload import Client, draw_tag
from epochstore.files import FileSystem

_REPLACED_PATH_COUNT = 16
_SYNC_COUNT_MAX = 12
_LENGTH_EXPONENT_MAX = 22.5
_READ_BYTES = 300_000
_MEAN_DELAY_SECONDS = 0.05


class FileSystemCalls:
    """The file system of the container "files", and the log of its calls."""

    def __init__(self, client: Client) -> None:
        self.log = client.log
        container = client.open_container("files")
        with self.log.record_call("open_file_system"):
            self.tree = FileSystem(container)


class _FileCalls(FileSystemCalls):
    """The logged form of each call."""

    def read_file(self, path: str) -> None:
        """Read sequentially through a new handle. The result is empty if `path` does not exist."""
        with (
            self.log.record_call("read_file", path=path) as result,
            contextlib.suppress(FileNotFoundError),
            self.tree.open(path, "rb") as file,
        ):
            data = b"".join(iter(lambda: file.read(_READ_BYTES), b""))
            result.update(length=len(data), runs=encode_runs(0, data))

    def write_file(self, client: Client, generator: random.Random, path: str, tag: int) -> int:
        """Create `path`, append to it with a sync after each write, and return its length."""
        with self.log.record_call("sync_file", path=path, tag=tag, length=0):
            file = self.tree.open(path, "xb")
        length = 0
        with file:
            for _ in range(generator.randint(1, _SYNC_COUNT_MAX)):
                data = generate_bytes(tag, length, 7 + int(2 ** generator.uniform(0, _LENGTH_EXPONENT_MAX)))
                length += len(data)
                with self.log.record_call("sync_file", path=path, tag=tag, length=length):
                    file.write(data)
                    file.flush()
                client.wait_while_running(generator.expovariate(1 / _MEAN_DELAY_SECONDS))
        return length


def run_file_client(client: Client) -> None:
    """Write files, and rename half of them over earlier ones."""
    calls, generator = _FileCalls(client), client.create_generator()
    for index in itertools.takewhile(lambda _: client.is_running(), itertools.count()):
        path, tag = f"{client.log.client}/file-{index}", draw_tag(generator)
        # The log has the error, and the checks decide whether it is allowed.
        with contextlib.suppress(epochstore.Error):
            length = calls.write_file(client, generator, path, tag)
            if generator.random() < 0.5:
                target = f"replaced-{client.log.client}-{generator.randrange(_REPLACED_PATH_COUNT)}"
                # Otherwise this rename would hide the loss of the previous one.
                calls.read_file(target)
                with client.log.record_call("rename_file", source=path, path=target, tag=tag, length=length):
                    calls.tree.replace(path, target)
            calls.read_file(path)


def read_all_files(client: Client) -> None:
    calls = _FileCalls(client)
    updates = select_calls(load_calls(client.directory), "sync_file", "rename_file")
    for path in sorted({update.arguments["path"] for update in updates}):
        with contextlib.suppress(epochstore.Error):
            calls.read_file(path)
