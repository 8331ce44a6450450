"""Helpers for the cases about files and mounts. Two mounts of one container stand for two hosts."""

import contextlib
import ctypes
import multiprocessing
import os
import re
import struct
from collections.abc import Callable
from pathlib import Path

from harness.mounts import Mount, start_mount
from support import assert_true, query_pkg_config, run_process, wait_until

PROCESSES = multiprocessing.get_context("fork")
FILE_WRITE, FILE_CREATE = 1, 2


@contextlib.contextmanager
def mount_container(pool, directory_name, *arguments):
    """Yield a mount of the container `run`, which is created on first use."""
    pool.run_command("container", "create", "run", check=False)
    with start_mount("run", directory_name, *arguments, stop_mount=Mount.terminate_and_detach) as mount:
        yield mount


@contextlib.contextmanager
def run_in_background(function, argument_lists):
    """Call `function(stop_event, *arguments)` in one process per list, until the block ends. Yield the processes."""
    stop_event = PROCESSES.Event()
    processes = [PROCESSES.Process(target=function, args=(stop_event, *arguments)) for arguments in argument_lists]
    for process in processes:
        process.start()
    try:
        yield processes
    finally:
        stop_event.set()
        for process in processes:
            process.join()


def wait_while_progressing(predicate: Callable[[], bool], get_count: Callable[[], int], timeout_seconds: int) -> bool:
    """Return whether `predicate` became true before `get_count` stayed constant for `timeout_seconds`."""
    while not predicate():
        count = get_count()
        if not wait_until(lambda count=count: predicate() or get_count() != count, timeout_seconds):
            return False
    return True


def open_abort_files(pid):
    """Open the control files of the FUSE connections that the mount process `pid` serves. It needs root and a mount namespace.

    A descriptor cannot refer to a later connection.
    """
    texts = []
    for link in Path(f"/proc/{pid}/fd").iterdir():
        # The process closes sockets meanwhile.
        with contextlib.suppress(FileNotFoundError):
            if os.readlink(link) == "/dev/fuse":
                texts.append(Path(f"/proc/{pid}/fdinfo/{link.name}").read_text())
    numbers = {re.search(r"fuse_connection:\s*(\d+)", text)[1] for text in texts}
    os.makedirs("connections", exist_ok=True)
    run_process("mount", "-t", "fusectl", "none", "connections", check=True)
    try:
        return [os.open(f"connections/{number}/abort", os.O_WRONLY) for number in numbers]
    finally:
        run_process("umount", "-l", "connections")


class FileSpan(ctypes.Structure):
    _fields_ = [(name, ctypes.c_uint64) for name in ("offset", "length", "stride", "count")]


class LibraryError(Exception):
    """A call of the C library has returned an error code."""


class CFileSystem:
    """One connection through the C file interface."""

    def __init__(self, snapshot=None):
        self.library = ctypes.CDLL(f"{query_pkg_config('--variable=libdir')}/libepochstore.so")
        self.library.epochstore_get_error_message.restype = ctypes.c_char_p
        self.handle = ctypes.c_uint64()
        self.call_function("open_file_system", None, b"run", snapshot, 0 if snapshot else 1, ctypes.byref(self.handle))

    def call_function(self, name, *arguments):
        code = getattr(self.library, f"epochstore_{name}")(*arguments)
        if code != 0:
            raise LibraryError(f"{name}: code {code}: {self.library.epochstore_get_error_message().decode()}")

    def open_file(self, path, flags=0, chunk_bytes=0):
        file = ctypes.c_uint64()
        self.call_function(
            "open_file", self.handle, path.encode(), flags, ctypes.c_uint64(chunk_bytes), ctypes.byref(file)
        )
        return file

    def export_file(self, file):
        buffer, length = ctypes.create_string_buffer(4096), ctypes.c_size_t()
        self.call_function("export_file", file, buffer, ctypes.c_size_t(4096), ctypes.byref(length))
        return buffer.raw[: length.value]

    def attach_file(self, exported):
        file = ctypes.c_uint64()
        self.call_function("attach_file", self.handle, exported, ctypes.c_size_t(len(exported)), ctypes.byref(file))
        return file

    def write_file(self, file, offset, data):
        self.call_function(
            "write_file", file, ctypes.byref(FileSpan(offset, len(data), 0, 1)), ctypes.c_size_t(1), data
        )

    def read_file(self, file, offset, length):
        """Return the bytes before the end of the file."""
        buffer, read_bytes = ctypes.create_string_buffer(length), ctypes.c_size_t()
        span = ctypes.byref(FileSpan(offset, length, 0, 1))
        self.call_function("read_file", file, span, ctypes.c_size_t(1), buffer, ctypes.byref(read_bytes))
        return buffer.raw[: read_bytes.value]

    def sync_file(self, file):
        self.call_function("sync_file", file)

    def close_file(self, file):
        self.call_function("close", file)

    def get_file_size(self, file):
        size = ctypes.c_uint64()
        self.call_function("get_file_size", file, ctypes.byref(size))
        return size.value

    def set_file_size(self, file, size):
        self.call_function("set_file_size", file, ctypes.c_uint64(size))


class AsynchronousIo:
    """Linux AIO on x86-64, with one request at a time."""

    READ, WRITE = 0, 1

    def __init__(self):
        self.libc, self.context = ctypes.CDLL(None, use_errno=True), ctypes.c_ulong()
        assert_true(self.libc.syscall(206, 1, ctypes.byref(self.context)) == 0, "unexpected failure of io_setup")

    def run_request(self, operation, descriptor, address, length, offset, flags=0):
        """Return the count of transferred bytes, or a negative error number."""
        fields = struct.pack("<QIIHhIQQqQII", 0, 0, flags, operation, 0, descriptor, address, length, offset, 0, 0, 0)
        request, event = ctypes.create_string_buffer(fields), ctypes.create_string_buffer(32)
        if self.libc.syscall(209, self.context, 1, ctypes.byref(ctypes.c_void_p(ctypes.addressof(request)))) != 1:
            return -ctypes.get_errno()
        self.libc.syscall(208, self.context, 1, 1, event, None)
        return struct.unpack("<QQqq", event.raw)[2]


def get_address(buffer):
    return ctypes.addressof(ctypes.c_char.from_buffer(buffer))
