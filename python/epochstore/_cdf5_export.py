"""Writes one file from any number of processes, which share only its directory.

Until it is complete, the file is `OUTPUT.partial/DIGEST-INSTANCE/data`, and has no header. Beside it, an empty file
records each segment that is durable. The part that finds all records writes the header and renames the file.
A segment's bytes depend only on `DIGEST`, so parts may overlap. See journal/netcdf-export-in-parts.md.
"""

from __future__ import annotations

import contextlib
import errno
import hashlib
import mmap
import os
import secrets
import shutil
import tempfile
import threading
from concurrent.futures import ThreadPoolExecutor, as_completed
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from epochstore._cdf5_layout import PAGE_BYTES, FileLayout
from epochstore._output_files import check_output_path, publish_file, sync_path
from epochstore.reader import Checkpoint
from epochstore.transfer import Part

# The unit of a read and a write. Multiples of it are the bounds of segments, so hosts share no page or stripe.
BLOCK_BYTES = 32 << 20
_SEGMENT_COUNT_MAX = 16384
_DATA_NAME = "data"
# `_open_directory` raises `EINVAL` for a missing data file.
_REMOVAL_ERROR_NUMBERS = (errno.ENOENT, errno.EEXIST, errno.ESTALE, errno.EINVAL)


class ExportState(NamedTuple):
    """The state of a CDF-5 export after one part."""

    segment_count: int
    missing_segment_count: int
    """The count of the segments that other parts have yet to write."""
    written_bytes: int
    """The bytes of the segments that this call has written."""

    @property
    def is_complete(self) -> bool:
        """Whether the file exists at its path."""
        return self.missing_segment_count == 0


class SegmentedExport:
    """One process's view of the export of `layout` to `path`."""

    def __init__(self, checkpoint: Checkpoint, layout: FileLayout, path: Path, overwrite: bool) -> None:
        self._native, self._layout, self._path, self._overwrite = checkpoint._get_native(), layout, path, overwrite
        self._partial_path = path.with_name(f"{path.name}.partial")
        self._segment_bytes = BLOCK_BYTES * -(-layout.file_bytes // (BLOCK_BYTES * _SEGMENT_COUNT_MAX))
        self._segment_count = -(-layout.file_bytes // self._segment_bytes)
        # The header identifies the checkpoint, and has the names of the selected variables.
        self._digest = hashlib.blake2b(b"%d%s" % (self._segment_bytes, layout.header), digest_size=16).hexdigest()
        self._written_bytes = 0
        self._stop_event = threading.Event()
        self._thread_state = threading.local()

    def run_part(self, part: Part, thread_count: int) -> ExportState:
        """Write the missing segments of `part`, and publish the file if no other is missing."""
        directory = None
        try:
            if not self._is_published():
                check_output_path(self._path, self._overwrite)
                directory = self._open_directory()
                missing_count = self._write_segments(directory, part, thread_count)
                if missing_count and not self._is_published():
                    return ExportState(self._segment_count, missing_count, self._written_bytes)
                if not missing_count:
                    self._publish_file(directory)
        except OSError as error:
            # Another part may have published the file, and removed the directory. That explains no failed sync.
            if error.errno not in _REMOVAL_ERROR_NUMBERS or not self._is_published():
                raise
        self._remove_directory(directory)
        return ExportState(self._segment_count, 0, self._written_bytes)

    def has_output(self) -> bool:
        """Return whether any export has created the file or its partial directory."""
        return self._path.exists() or self._partial_path.exists()

    def is_started(self) -> bool:
        """Return whether this export has."""
        return any(self._partial_path.glob(f"{self._digest}-*")) or self._is_published()

    def _is_published(self) -> bool:
        if not self._path.is_file() or self._path.stat().st_size != self._layout.file_bytes:
            return False
        with self._path.open("rb") as file:
            return file.read(len(self._layout.header)) == self._layout.header

    def _open_directory(self) -> Path:
        """Find or create this export's directory. A process that outlives its deletion cannot reach a later one."""
        if not (self._partial_path.is_dir() and os.listdir(self._partial_path)):
            self._create_directory()
        names = os.listdir(self._partial_path)
        if len(names) != 1 or not names[0].startswith(self._digest):
            message = "it is not the unfinished export of this checkpoint and these variables; finish or delete it"
            raise FileExistsError(errno.EEXIST, message, str(self._partial_path))
        data_path = self._partial_path / names[0] / _DATA_NAME
        if not data_path.exists() or data_path.stat().st_size != self._layout.file_bytes:
            message = f"it has no data file of {self._layout.file_bytes} bytes; delete it, and repeat all parts"
            raise OSError(errno.EINVAL, message, str(self._partial_path))
        return data_path.parent

    def _create_directory(self) -> None:
        with tempfile.TemporaryDirectory(prefix=".epochstore-export-", dir=self._path.parent) as temporary_path:
            directory = Path(temporary_path, "partial", f"{self._digest}-{secrets.token_hex(8)}")
            directory.mkdir(parents=True)
            with (directory / _DATA_NAME).open("xb") as file:
                file.truncate(self._layout.file_bytes)
            for path in (directory / _DATA_NAME, directory, directory.parent):
                sync_path(path)
            try:
                directory.parent.rename(self._partial_path)
            except OSError as error:
                if error.errno not in (errno.EEXIST, errno.ENOTEMPTY):
                    raise
        sync_path(self._path.parent)

    def _write_segments(self, directory: Path, part: Part, thread_count: int) -> int:
        """Return the count of the segments that are still missing."""
        self._native.retain_for_transfer(directory.name.encode())
        first, stop = (self._segment_count * index // part[1] for index in (part[0], part[0] + 1))
        indexes = [index for index in self._list_missing_segments(directory) if first <= index < stop]
        with ThreadPoolExecutor(thread_count) as threads:
            try:
                for future in as_completed(
                    [threads.submit(self._write_segment, directory, index) for index in indexes]
                ):
                    self._written_bytes += future.result()
            finally:
                self._stop_event.set()
        if indexes:
            sync_path(directory)
        if missing_count := len(self._list_missing_segments(directory)):
            self._native.retain_for_transfer(directory.name.encode())
        return missing_count

    def _list_missing_segments(self, directory: Path) -> list[int]:
        names = set(os.listdir(directory))
        return [index for index in range(self._segment_count) if str(index) not in names]

    def _write_segment(self, directory: Path, index: int) -> int:
        if self._stop_event.is_set():
            return 0
        first, stop = index * self._segment_bytes, min((index + 1) * self._segment_bytes, self._layout.file_bytes)
        # With its own descriptor, each segment learns of every failed writeback since its first write.
        with (directory / _DATA_NAME).open("r+b", buffering=0) as file:
            for offset in range(first, stop, BLOCK_BYTES):
                if self._stop_event.is_set():
                    return 0
                start, end = max(offset, self._layout.data_offset), min(offset + BLOCK_BYTES, stop)
                if start < end:
                    _write_bytes(file.fileno(), self._layout.read_range(start, end, self._get_buffer()).data, start)
            os.fdatasync(file.fileno())
        (directory / str(index)).touch()
        return stop - first

    def _get_buffer(self) -> NDArray[np.uint8]:
        if not hasattr(self._thread_state, "buffer"):
            self._thread_state.buffer = np.frombuffer(
                mmap.mmap(-1, BLOCK_BYTES + 2 * PAGE_BYTES, mmap.MAP_PRIVATE), np.uint8
            )
        buffer: NDArray[np.uint8] = self._thread_state.buffer
        return buffer

    def _publish_file(self, directory: Path) -> None:
        with (directory / _DATA_NAME).open("r+b", buffering=0) as file:
            # Readers refuse the file until it has its signature.
            for start, data in ((4, self._layout.header[4:]), (0, self._layout.header[:4])):
                _write_bytes(file.fileno(), memoryview(data), start)
                os.fdatasync(file.fileno())
        publish_file(directory / _DATA_NAME, self._path, self._overwrite)

    def _remove_directory(self, own_directory: Path | None) -> None:
        """Release the checkpoint, and remove what this export has left. The publishing part may have been killed."""
        sync_path(self._path.parent)
        directories = {own_directory} if own_directory else set()
        with contextlib.suppress(FileNotFoundError, NotADirectoryError):
            directories |= {path for path in self._partial_path.iterdir() if path.name.startswith(self._digest)}
        for directory in directories:
            self._native.release_transfer(directory.name.encode())
            shutil.rmtree(directory, ignore_errors=True)
        with contextlib.suppress(OSError):
            self._partial_path.rmdir()


def _write_bytes(descriptor: int, data: memoryview[Any], offset: int) -> None:
    while data:
        byte_count = os.pwrite(descriptor, data, offset)
        data, offset = data[byte_count:], offset + byte_count
