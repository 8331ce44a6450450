"""Checks of arguments, so that a value outside a native type's range raises `InvalidArgumentError`."""

from __future__ import annotations

import contextlib
import operator
from collections.abc import Iterable, Sequence
from datetime import timedelta
from typing import SupportsIndex

from epochstore._conversion import has_masked_elements
from epochstore.errors import InvalidArgumentError


def check_integer(name: str, value: SupportsIndex, minimum: int = 0, maximum: int = 2**64 - 1) -> int:
    """Return `value` as an `int` within the inclusive bounds."""
    if type(value) is int and minimum <= value <= maximum:
        return value
    with contextlib.suppress(TypeError):
        if (
            not isinstance(value, bool)
            and not has_masked_elements(value)
            and minimum <= operator.index(value) <= maximum
        ):
            return operator.index(value)
    raise InvalidArgumentError(f"{name}={value!r} must be an integer from {minimum} to {maximum}")


def check_shape(shape: int | Sequence[int]) -> tuple[int, ...]:
    """Return the length of each dimension. An integer stands for one dimension."""
    lengths = shape if isinstance(shape, Iterable) else [shape]
    return tuple([check_integer("shape", length, maximum=2**63 - 1) for length in lengths])


def check_step(step: SupportsIndex) -> int:
    """Return `step` as a signed 64-bit integer."""
    return check_integer("step", step, -(2**63), 2**63 - 1)


def convert_seconds(name: str, seconds: float) -> timedelta:
    """Return a duration that is finite and not negative."""
    if not 0 <= seconds < timedelta.max.total_seconds():
        raise InvalidArgumentError(f"{name}={seconds!r} must be a finite, non-negative count of seconds")
    return timedelta(seconds=float(seconds))


def build_selector(step: int | None, checkpoint_id: int | None) -> tuple[int | None, int | None]:
    """Return the native form of a checkpoint's step or id."""
    return (
        None if step is None else check_step(step),
        None if checkpoint_id is None else check_integer("id", checkpoint_id),
    )


def build_position(epoch: int | None, snapshot: str | None) -> int | str | None:
    """Return the native form of the state that a read sees."""
    if epoch is not None and snapshot is not None:
        raise InvalidArgumentError(f"give only one of epoch={epoch} and snapshot={snapshot!r}")
    if snapshot is not None and not isinstance(snapshot, str):
        raise InvalidArgumentError(f"snapshot={snapshot!r} must be a snapshot's name")
    return snapshot if epoch is None else check_integer("epoch", epoch)
