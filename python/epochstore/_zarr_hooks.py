"""Wraps the functions of Zarr that delimit a call, for `_zarr_calls`. The wrappers change nothing for other stores."""

from __future__ import annotations

import functools
import importlib
import inspect
from collections.abc import Callable
from concurrent.futures import Future, wait
from typing import Any, TypeAlias

from zarr.codecs import ShardingCodec
from zarr.core.buffer import default_buffer_prototype
from zarr.storage import MemoryStore, StorePath

from epochstore._zarr_calls import cancel_writes_on_error, is_array_call, read_versions, set_context

Method: TypeAlias = Callable[..., Any]

# Upper bound of the wait for commits in flight after Ctrl-C. This process's later writes still wait for them.
_INTERRUPT_TIMEOUT_SECONDS = 1.0


def wrap_method(owner: object, name: str, wrapper: Method) -> None:
    """Replace `owner.name` by `wrapper`, whose first argument is the original."""
    original = getattr(owner, name)

    def call_wrapper(*arguments: Any, **options: Any) -> Any:
        return wrapper(original, *arguments, **options)

    async def await_wrapper(*arguments: Any, **options: Any) -> Any:
        return await wrapper(original, *arguments, **options)

    replacement = await_wrapper if inspect.iscoroutinefunction(original) else call_wrapper
    setattr(owner, name, functools.wraps(original)(replacement))


def _run_blocking_call(original: Method, *arguments: Any, **options: Any) -> Any:
    running_writes: list[Future[None]] = []
    try:
        with cancel_writes_on_error(running_writes):
            return original(*arguments, **options)
    except BaseException as error:
        wait(running_writes, None if isinstance(error, Exception) else _INTERRUPT_TIMEOUT_SECONDS)
        raise


def _run_array_call(original: Method, *arguments: Any, **options: Any) -> Any:
    with set_context(is_array_call, True):
        return _run_blocking_call(original, *arguments, **options)


async def _read_shard(original: Method, codec: object, byte_getter: Any, *arguments: Any, **options: Any) -> Any:
    versions: set[int | None] = set()
    try:
        with set_context(read_versions, versions):
            values = await original(codec, byte_getter, *arguments, **options)
        if len(versions) <= 1:
            return values
    except Exception:
        if len(versions) <= 1:
            raise
    # One request for the whole shard sees one version, however often a writer replaces it.
    shard = await byte_getter.get(default_buffer_prototype())
    if shard is None:
        return None
    return await original(codec, StorePath(MemoryStore({"shard": shard}), "shard"), *arguments, **options)


wrap_method(ShardingCodec, "_decode_partial_single", _read_shard)
for _name in ("core.sync", "core.array", "core.group", "api.synchronous"):
    if hasattr(_module := importlib.import_module(f"zarr.{_name}"), "sync"):
        wrap_method(_module, "sync", _run_array_call if _name == "core.array" else _run_blocking_call)
