"""Makes Zarr's `CacheStore` pass on the reads whose versions matter, and keep no uncommitted value."""

from __future__ import annotations

from typing import Any

from zarr.experimental.cache_store import CacheStore

from epochstore._zarr_calls import read_versions
from epochstore._zarr_hooks import Method, wrap_method
from epochstore._zarr_transactions import find_transaction
from epochstore._zarr_updates import _is_writing_chunks, get_conditional_store, is_conditional


async def _read_key(original: Method, cache: Any, key: str, prototype: Any, byte_range: Any = None) -> Any:
    is_shard_part = byte_range is not None and read_versions.get() is not None
    if is_conditional(cache) and (
        is_shard_part or _is_writing_chunks.get() or find_transaction(get_conditional_store(cache))
    ):
        return await cache._store.get(key, prototype, byte_range)
    return await original(cache, key, prototype, byte_range)


async def _update_key(original: Method, cache: Any, key: str, *arguments: Any, **options: Any) -> None:
    if is_conditional(cache) and (transaction := find_transaction(get_conditional_store(cache))):
        transaction.exit_stack.push_async_callback(_evict_key, cache, key)
        await getattr(cache._store, original.__name__)(key, *arguments, **options)
    else:
        await original(cache, key, *arguments, **options)


async def _evict_key(cache: Any, key: str) -> None:
    await cache._cache.delete(key)
    if hasattr(cache, "_invalidate_range_entries"):
        cache._invalidate_range_entries(key)


wrap_method(CacheStore, "get", _read_key)
wrap_method(CacheStore, "set", _update_key)
wrap_method(CacheStore, "delete", _update_key)
