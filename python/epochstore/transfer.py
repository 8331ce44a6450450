"""The results and options of the exports, imports, copies and verifications of checkpoints."""

from __future__ import annotations

import os
from typing import NamedTuple, TypeAlias

from epochstore import _native
from epochstore._arguments import check_integer
from epochstore.errors import InvalidArgumentError

Part: TypeAlias = tuple[int, int]
"""An index from 0, and the count of parts."""


class Transfer(NamedTuple):
    """The state of a transfer after one part."""

    step: int
    id: int
    """That of the checkpoint in the destination of an import or a copy, and otherwise in the source."""
    file_count: int
    missing_file_count: int
    """The count of the files that other parts have yet to transfer."""
    transferred_bytes: int
    """The approximate count of the stored bytes that this call has read."""

    @property
    def is_complete(self) -> bool:
        """Whether the archive or the imported checkpoint is complete."""
        return self.missing_file_count == 0


def verify_archive(
    directory: str | os.PathLike[str], *, part: Part | None = None, show_progress: bool = False
) -> Transfer:
    """Check every byte of an archive, without a pool. `DataUnreadableError` names a damaged file."""
    return Transfer(*_native.verify_archive(convert_directory(directory), build_options(part, show_progress)))


def convert_directory(directory: str | os.PathLike[str]) -> str:
    """Return an absolute path, because another thread may change the working directory during a transfer."""
    if not isinstance(directory, str | os.PathLike) or not os.fspath(directory):
        raise InvalidArgumentError(f"{directory=} is not a path")
    return os.path.join(os.getcwd(), directory)


def check_part(part: Part | None) -> Part:
    """Return the index and the count of `part`, by default those of the only part."""
    if part is None:
        part = (0, 1)
    if not isinstance(part, tuple | list) or len(part) != 2:
        raise InvalidArgumentError(f"{part=} is not (index, count), such as (0, 8)")
    index, count = (check_integer("part", number, 0, 2**32 - 1) for number in part)
    if index >= count:
        raise InvalidArgumentError(f"part {index}/{count} needs an index from 0 to below its count")
    return index, count


def build_options(part: Part | None, show_progress: bool, take_over: bool = False) -> tuple[int, int, bool, bool]:
    """Return the options in the form of the native module."""
    return *check_part(part), bool(take_over), bool(show_progress)
