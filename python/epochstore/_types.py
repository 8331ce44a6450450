"""Converts between NumPy's types and the stored forms of elements, attributes and definitions."""

from __future__ import annotations

import functools
from collections.abc import Sequence
from typing import Any, NamedTuple, TypeAlias

import numpy as np
from numpy.typing import DTypeLike, NDArray

from epochstore._conversion import convert_values, has_masked_elements
from epochstore.errors import InvalidArgumentError

STRING_TYPE_NAME = "string"
"""UTF-8 text of up to 32 MiB, which is read as an `object` array of `str`."""

EncodedValue: TypeAlias = str | list[str] | tuple[str, Sequence[int], bytes]


def format_type_name(dtype: DTypeLike) -> str:
    """Return the stored type's name. It has no byte order, and the native layer refuses an unsupported one."""
    if isinstance(dtype, str) and dtype == STRING_TYPE_NAME:
        return STRING_TYPE_NAME
    try:
        parsed = np.dtype(dtype)
    except (TypeError, SyntaxError) as error:
        raise InvalidArgumentError(f"dtype={dtype!r} is not a NumPy data type") from error
    return _format_parsed_type(parsed)


@functools.lru_cache
def _format_parsed_type(parsed: np.dtype[Any]) -> str:
    """NumPy computes `name` in Python on each access, which is a large part of a define."""
    if parsed.kind in "OT" or (parsed.kind == "U" and parsed.itemsize == 0):
        return STRING_TYPE_NAME
    if parsed.kind in "SU":
        return f"{parsed.kind}{parsed.itemsize // (4 if parsed.kind == 'U' else 1)}"
    return parsed.name


def parse_type_name(type_name: str) -> np.dtype[Any]:
    """Return the NumPy type that elements are read as."""
    return np.dtype(object if type_name == STRING_TYPE_NAME else type_name)


def encode_fill_value(fill_value: Any, dtype: np.dtype[Any]) -> bytes | None:
    """Return the stored form of a variable's fill value."""
    if fill_value is None:
        return None
    element = convert_values(fill_value, dtype, "fill_value")
    if element.size != 1:
        raise InvalidArgumentError(f"fill_value must be one element, but has shape {element.shape}")
    return str.encode(element.item()) if dtype.kind == "O" else element.tobytes()


def encode_attribute(name: str, value: Any) -> EncodedValue:
    """Return the stored form of text, a list of texts, or anything that NumPy makes a fixed-size array of."""
    subject = f"attribute {name!r}"
    if isinstance(value, str):
        return value
    if has_masked_elements(value):
        raise InvalidArgumentError(f"{subject} has masked elements")
    is_object_vector = getattr(value, "ndim", 0) == 1 and getattr(value, "dtype", np.dtype(int)).kind in "OT"
    if (is_object_vector or isinstance(value, list | tuple)) and all(isinstance(item, str) for item in value):
        return list(value)
    try:
        dtype = np.asarray(value).dtype
    except ValueError:
        dtype = np.dtype(object)
    if (type_name := format_type_name(dtype)) == STRING_TYPE_NAME:
        raise InvalidArgumentError(f"{subject} must be text, a list of texts or numbers, not {value!r:.200}")
    array = convert_values(value, dtype.newbyteorder("<"), subject)
    # A fill value is converted to its variable's type, in which trailing NUL bytes are padding.
    if type(value) in (list, tuple, bytes) and name != "_FillValue":
        _check_items_are_equal(subject, value, array)
    return type_name, array.shape, array.tobytes()


def _check_items_are_equal(subject: str, value: Any, array: NDArray[Any]) -> None:
    """The caller did not choose an attribute's type, so it must not even round."""
    for item, stored in zip(np.array(value, object).flat, array.ravel().tolist(), strict=True):
        expected = item.item() if isinstance(item, np.generic) else item
        if isinstance(expected, int | bytes | str) and expected != stored:
            raise InvalidArgumentError(f"{subject} has dtype={array.dtype}, in which {item!r:.100} is {stored!r:.100}")


def decode_attribute(value: EncodedValue) -> Any:
    """Return text, a list of texts, a NumPy scalar or a NumPy array."""
    if not isinstance(value, tuple):
        return value.copy() if isinstance(value, list) else value
    type_name, shape, data = value
    return np.frombuffer(data, type_name).reshape(shape).copy()[()]


class Definition(NamedTuple):
    """The immutable properties of a variable, as the native layer exchanges them."""

    type_name: str
    shape: Sequence[int]
    dimension_names: Sequence[str]
    fill_value: bytes | None
    is_incremental: bool
    chunk_shape: Sequence[int] | None
    compression: str | None


class VariableProperties:
    """What the reader and the writer of a variable have in common."""

    name: str
    dtype: np.dtype[Any]
    """The type of the elements, in native byte order. It is `object` for strings of variable length."""
    shape: tuple[int, ...]
    dims: tuple[str, ...]
    """One name per dimension, or none."""
    is_incremental: bool
    compression: str | None
    """`"auto"`, `"none"` or `"max"` if the definition overrides the container's setting."""

    def __init__(self, name: str, definition: Definition) -> None:
        self.name = name
        self.dtype = parse_type_name(definition.type_name)
        self.shape = tuple(definition.shape)
        self.dims = tuple(definition.dimension_names)
        self.is_incremental = definition.is_incremental
        self.compression = definition.compression
        self._encoded_fill_value = definition.fill_value

    @property
    def ndim(self) -> int:
        """The count of dimensions."""
        return len(self.shape)

    @property
    def fill_value(self) -> Any:
        """What unwritten elements read as. With `None` they are zero or empty."""
        if self._encoded_fill_value is None:
            return None
        if self.dtype.kind == "O":
            return self._encoded_fill_value.decode()
        return np.frombuffer(self._encoded_fill_value, self.dtype)[0]

    def __repr__(self) -> str:
        return (
            f"<epochstore.{type(self).__name__} {self.name!r} shape={self.shape} dtype={self.dtype} dims={self.dims}>"
        )


def resolve_dimension_names(variable: VariableProperties) -> tuple[str, ...]:
    """Return the variable's dimension names, or invent some that no other variable shares."""
    return variable.dims or tuple(f"{variable.name.replace('/', '_')}_dim_{axis}" for axis in range(variable.ndim))
