"""Marks the calls of fsspec's mappers, which pass their keys to `cat` and `rm`, although those expand patterns."""

from __future__ import annotations

import contextlib
from collections.abc import Iterator
from contextvars import ContextVar

from fsspec import FSMap

from epochstore._process import report_deleted_container

is_mapper_call: ContextVar[bool] = ContextVar("is_mapper_call", default=False)


@contextlib.contextmanager
def _mark_mapper_call() -> Iterator[None]:
    token = is_mapper_call.set(True)
    try:
        with report_deleted_container("a mapper's container"):
            yield
    finally:
        is_mapper_call.reset(token)


# A subclass would not reach the mappers that users construct, or those of caching and directory wrappers.
for _name in ("__getitem__", "__delitem__", "getitems", "delitems", "clear"):
    setattr(FSMap, _name, _mark_mapper_call()(getattr(FSMap, _name)))
