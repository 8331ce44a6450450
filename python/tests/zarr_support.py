"""Leaves a Zarr store as a killed deletion would."""

from __future__ import annotations

import contextlib
from collections.abc import Iterator

import pytest

import epochstore
from epochstore.zarr_store import ZarrStore


@contextlib.contextmanager
def fail_after_deleting_commit(store: ZarrStore) -> Iterator[None]:
    """Make the block's deletion fail before it frees any space."""

    def free_deleted_keys(store: ZarrStore, path: str | None) -> None:
        if path is not None:
            raise epochstore.UnavailableError("injected")

    with pytest.MonkeyPatch.context() as patch, pytest.raises(epochstore.OutcomeUnknownError, match="is deleted"):
        patch.setattr(type(store), "_free_deleted_keys", free_deleted_keys)
        yield
