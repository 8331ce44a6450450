"""Records in a CDF-5 file what was exported, so that a part recognizes the complete file without its source."""

from __future__ import annotations

import hashlib
import json
from collections.abc import Collection

from epochstore._netcdf_classic import open_classic_file
from epochstore._netcdf_record import RECORD_ATTRIBUTE
from epochstore.container import Container
from epochstore.errors import InvalidArgumentError
from epochstore.reader import Checkpoint

_ALL_VARIABLES = "variables=all"


def _format_names(names: Collection[str]) -> str:
    return f"variables={hashlib.blake2b(json.dumps(sorted(set(names))).encode(), digest_size=8).hexdigest()}"


def format_selection(checkpoint: Checkpoint, names: Collection[str]) -> str:
    """Return the words that identify the export of the distinct variables `names` of `checkpoint`."""
    container_digest = checkpoint._get_native().compute_container_digest()
    words = [f"container={container_digest:x}", f"step={checkpoint.step}", f"id={checkpoint.id}", _format_names(names)]
    return " ".join(words + [_ALL_VARIABLES] * (len(names) == len(checkpoint.list_variables())))


def is_exported(
    path: str, container: Container, step: int | None, checkpoint_id: int | None, names: Collection[str] | None
) -> bool:
    """Return whether `path` is the complete export of `names`, or of all variables, of the selected checkpoint."""
    expected_words = {
        f"container={container._get_native().compute_digest():x}",
        f"step={step}" if checkpoint_id is None else f"id={checkpoint_id}",
        _ALL_VARIABLES if names is None else _format_names(names),
    }
    try:
        with open(path, "rb") as file:
            if file.read(4) != b"CDF\x05":
                return False
        record = open_classic_file(path).groups[""].attributes[RECORD_ATTRIBUTE]
        return isinstance(record, bytes) and expected_words <= set(json.loads(record)["source"].split())
    except (FileNotFoundError, InvalidArgumentError, KeyError, ValueError):
        return False
