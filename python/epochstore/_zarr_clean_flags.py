"""Lets one request to one group prove that a `ZarrStore` has no deletion marker. See journal/zarr-atomic-deletion.md.

Each group has a flag, which exists only while no marker does. The commit of a marker removes all flags, which a full
pool admits. Without a flag, a call reads or requires the markers themselves, which involves their groups.
"""

from __future__ import annotations

import contextlib
import dataclasses
import functools
from typing import TYPE_CHECKING

from epochstore import _native
from epochstore._zarr_transactions import INTERNAL_PREFIX, decode_key, encode_key, format_deletion_marker_key
from epochstore._zarr_updates import Updates
from epochstore.errors import Error

if TYPE_CHECKING:
    from epochstore.zarr_store import ZarrStore

_FLAG_PREFIX = f"{INTERNAL_PREFIX}f"
# Its creator alone may store the flags. Each commit that stores or removes a marker removes it.
TOKEN_KEY = f"{INTERNAL_PREFIX}k"
_CACHED_CONTAINER_COUNT_MAX = 64


@dataclasses.dataclass
class CleanFlags:
    """The flags of one container."""

    keys: list[str]
    """In the order of the groups."""
    last_seen_epoch: int | None = None
    """One commit stores all flags, so they share their epoch."""

    def build_removals(self) -> Updates:
        """Return the updates that must accompany a new marker."""
        return dict.fromkeys([TOKEN_KEY, *self.keys])

    def store_flags(self, store: ZarrStore) -> None:
        """Store the flags, unless a marker exists or another call has tried since the last deletion."""
        # The caller's own write has succeeded, and missing flags cost only time.
        with contextlib.suppress(Error):
            blobs, token_key = store._open_blobs(), encode_key(TOKEN_KEY)
            if blobs.get_epochs([token_key], None) != [None]:
                return
            token_epoch = blobs.commit_updates([(token_key, None)], [(token_key, b"")])
            if not store._list_page(encode_key(format_deletion_marker_key("")), None):
                blobs.commit_updates([(token_key, token_epoch)], [(encode_key(key), b"") for key in self.keys])


@functools.lru_cache(_CACHED_CONTAINER_COUNT_MAX)
def get_clean_flags(pool: _native.Pool, container_handle: bytes, object_id: int) -> CleanFlags:
    """Return the flags of a container. This sends no request."""
    blobs = pool.attach_container(container_handle).open_blob_store(object_id)
    return CleanFlags([*map(decode_key, blobs.list_group_keys(encode_key(_FLAG_PREFIX)))])
