"""Commits the shapes of a group's arrays together with the consolidated metadata that lists them.

The commit also requires that no array has been created in the group since its members were checked. For that, the
group's generation key exists from before the check, and the creation of an array removes its parent's.
See journal/bugs/xarray/xarray-append-consolidation.md.
"""

from __future__ import annotations

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Sequence
from typing import Any

from zarr import AsyncArray, AsyncGroup
from zarr.storage import StorePath

from epochstore._zarr_bounds import list_enclosing_paths
from epochstore._zarr_transactions import Transaction, format_generation_key, retry_conflicts
from epochstore.errors import ConditionFailedError


async def commit_group_shapes(
    group: AsyncGroup,
    check_members: Callable[[], Awaitable[None]],
    transaction: Transaction,
    arrays: Sequence[AsyncArray[Any]],
) -> None:
    """Commit `transaction`, which stores the metadata of `arrays` in `group`, unless `check_members` raises.

    A conflict on a group's key repeats only this commit, because the caller's repetition would write all values again.
    """
    store, key = transaction.store, format_generation_key(group.path)
    conditions, updates = transaction.conditions, transaction.updates

    async def run_attempt() -> ConditionFailedError | None:
        """Return a conflict on one of the caller's conditions."""
        (epoch,) = await asyncio.to_thread(store._read_epochs, [key])
        epoch = epoch or await asyncio.to_thread(store._commit_blobs, {key: None}, {key: memoryview(b"")})
        transaction.conditions, transaction.updates = conditions | {key: epoch}, updates | {key: None}
        await check_members()
        for path in list_enclosing_paths(group.path):
            # An ancestor need not have a document.
            with contextlib.suppress(FileNotFoundError):
                ancestor = await AsyncGroup.open(StorePath(group.store, path), group.metadata.zarr_format)
                if sum(_replace_consolidated_member(ancestor, array) for array in arrays):
                    await ancestor._save_metadata()
        try:
            await asyncio.to_thread(transaction.commit_updates)
        except ConditionFailedError as error:
            if [*await asyncio.to_thread(store._read_epochs, [*conditions])] == [*conditions.values()]:
                raise
            return error
        return None

    if conflict := await retry_conflicts(run_attempt):
        raise conflict


async def invalidate_member_checks(transaction: Transaction, array: AsyncArray[Any]) -> None:
    """Make `transaction`, which creates `array`, conflict with each `commit_group_shapes` of the array's parent."""
    if array.path:
        key = format_generation_key(array.path.rpartition("/")[0])
        if (await asyncio.to_thread(transaction.store._read_epochs, [key]))[0] is None:
            transaction.conditions[key] = None
        else:
            transaction.updates[key] = None


def _replace_consolidated_member(group: AsyncGroup, array: AsyncArray[Any]) -> bool:
    """Return whether the consolidated metadata of `group` lists its descendant `array`."""
    member: Any = group.metadata
    for name in array.path.removeprefix(group.path).lstrip("/").split("/"):
        consolidated = getattr(member, "consolidated_metadata", None)
        if consolidated is None or (member := consolidated.metadata.get(name)) is None:
            return False
    consolidated.metadata[name] = array.metadata  # type: ignore[union-attr]
    return True
