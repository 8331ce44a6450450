"""Converts a caller's values to a stored type. Only floating-point rounding may change a value."""

from __future__ import annotations

import array
import numbers
import re
import sys
from collections.abc import Callable, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from epochstore.errors import InvalidArgumentError

_SURROGATE_PATTERN = re.compile(r"[\ud800-\udfff]")
_NUMERIC_KINDS = "biufc"
# NumPy reads these sequences as one element, or through the buffer protocol.
_OPAQUE_SEQUENCE_TYPES = (str, bytes, bytearray, memoryview, array.array)


def convert_values(
    values: Any, dtype: np.dtype[Any], subject: str, load_fill_value: Callable[[], Any] | None = None
) -> NDArray[Any]:
    """Return `values` as an array of `dtype`, without a copy if it already is one.

    Masked elements become the result of `load_fill_value`. A value that `dtype` cannot represent raises
    `InvalidArgumentError`, whose message names `subject`.
    """
    if type(values) is np.ndarray and values.dtype == dtype and dtype.kind != "O":
        return values
    try:
        # The checks detect overflow themselves, whatever the caller has passed to `numpy.seterr`.
        with np.errstate(all="ignore"):
            return _Converter(dtype, load_fill_value).convert_input(values)
    except (TypeError, ValueError, OverflowError) as error:
        raise InvalidArgumentError(f"cannot convert {subject} to dtype={dtype}: {error}") from error


def has_masked_elements(values: Any) -> bool:
    """Return whether `values`, or an item at any depth of its lists and tuples, has a masked element."""
    if not isinstance(values, list | tuple):
        return isinstance(values, np.ma.MaskedArray) and 1 in np.ma.getmask(values).tobytes()
    return not {int, float, bool}.issuperset(map(type, values)) and any(map(has_masked_elements, values))


class _Converter:
    def __init__(self, dtype: np.dtype[Any], load_fill_value: Callable[[], Any] | None) -> None:
        self._dtype = dtype
        self._load_fill_value = load_fill_value

    def convert_input(self, values: Any) -> NDArray[Any]:
        is_nan_masked, values = _is_nan_masked(values), _unwrap_container(values)
        if is_nan_masked and np.isnan(values).any() and self._load_fill_value and self._load_fill_value() is not None:
            values = np.ma.masked_where(np.isnan(values), values)
        if isinstance(values, Sequence) and not isinstance(values, _OPAQUE_SEQUENCE_TYPES):
            return self._convert_sequence(values)
        if isinstance(values, str):
            # NumPy would call a subclass's `__str__`, and its text type drops trailing NUL characters.
            values = np.array(str.__str__(values), object if self._dtype.kind == "O" else None)
        source = np.asanyarray(values)
        if source.dtype.kind == "V" or not np.ma.is_masked(source):
            return self._convert_array(np.asarray(source))
        fill_value = self._load_fill_value() if self._load_fill_value else None
        if fill_value is None:
            raise ValueError("there are masked or missing elements, and no fill_value to store for them")
        is_valid = ~np.ma.getmaskarray(source)
        result = np.full(source.shape, fill_value, self._dtype)
        result[is_valid] = self._convert_array(np.asarray(source)[is_valid])
        return result

    def _convert_sequence(self, items: Sequence[Any]) -> NDArray[Any]:
        """NumPy's common type for mixed items would drop masks, round integers and turn numbers into text."""
        item_types = set(map(type, items))
        if item_types == {str} and self._dtype.kind == "O":
            return self._convert_array(np.array(items, object))
        are_scalars = all(
            cls in (int, float, complex, bool, str, bytes) or issubclass(cls, np.generic) for cls in item_types
        )
        is_rounding_allowed = self._dtype.kind in "fc" and item_types <= {int, float}
        if are_scalars and (len(item_types) <= 1 or is_rounding_allowed):
            source = np.array(items)
            is_rounded = int in item_types and source.dtype.kind == "f"
            if source.dtype.kind != "O" and (is_rounding_allowed or not is_rounded):
                return self._convert_array(source)
        return np.stack([self.convert_input(item) for item in items])

    def _convert_array(self, source: NDArray[Any]) -> NDArray[Any]:
        dtype, kind = self._dtype, source.dtype.kind
        if source.size == 0:
            return np.empty(source.shape, dtype)
        if dtype.kind == "O":
            return _convert_strings(source)
        if source.dtype == dtype:
            return source
        if kind in "OT":
            if source.ndim:
                return self._convert_sequence(source.ravel().tolist()).reshape(source.shape)
            return self.convert_input(_convert_object(source.item(), dtype))
        if kind in _NUMERIC_KINDS and dtype.kind in _NUMERIC_KINDS:
            return _convert_numbers(source, dtype)
        if kind in "SU" and dtype.kind in "SU":
            length_max = dtype.itemsize // (4 if dtype.kind == "U" else 1)
            _reject_elements(source, np.char.str_len(source) > length_max, f"is longer than {length_max}")
            return source.astype(dtype)
        raise TypeError(f"values of dtype={source.dtype} need an explicit conversion, such as astype")


def _is_nan_masked(values: Any) -> bool:
    """Return whether `values` is an xarray object whose decoding has replaced missing elements by NaN."""
    xarray = sys.modules.get("xarray")
    if not xarray or not isinstance(values, xarray.DataArray | xarray.Variable) or values.dtype.kind not in "fc":
        return False
    # xarray writes `_FillValue=NaN` by default, and decoding then replaces no element.
    fill_values = [values.encoding.get(name) for name in ("_FillValue", "missing_value")]
    return any(value is not None and np.any(np.asarray(value) == np.asarray(value)) for value in fill_values)


def _unwrap_container(values: Any) -> Any:
    """Return the contents of a Dask, xarray or pandas object, whose `__array__` can drop a mask or round integers."""
    xarray, pandas = sys.modules.get("xarray"), sys.modules.get("pandas")
    if xarray and isinstance(values, xarray.DataArray | xarray.Variable):
        values = values.data
    if hasattr(type(values), "__dask_graph__"):
        values = values.compute()
    if not pandas:
        return values
    if values is pandas.NA:
        return np.ma.masked
    if isinstance(values, pandas.DataFrame | pandas.Series | pandas.Index | pandas.api.extensions.ExtensionArray):
        dtypes = set(values.dtypes) if isinstance(values, pandas.DataFrame) else {values.dtype}
        if len(dtypes) > 1 or not all(isinstance(dtype, np.dtype) for dtype in dtypes):
            return np.asarray(values.astype(object))
    return values


def _convert_object(element: Any, dtype: np.dtype[Any]) -> Any:
    """Return an equal value that NumPy does not hold as an `object`."""
    if isinstance(element, str | bytes | complex | np.generic):
        return element
    if not isinstance(element, numbers.Number) or dtype.kind not in _NUMERIC_KINDS:
        raise TypeError(f"{element!r:.100} has type {type(element).__name__}")
    number: Any = element
    if dtype.kind in "fc":
        if np.isinf(float(number)) and float(number) != number:
            raise OverflowError(f"{number!r:.100} overflows to infinity")
        return float(number)
    if int(number) != number or not -(2**63) <= number < 2**64:
        raise ValueError(f"{number!r:.100} is not an integer in the type's range")
    return int(number)


def _convert_strings(source: NDArray[Any]) -> NDArray[Any]:
    result = source.astype(object, copy=False)
    for element in result.flat:
        if not isinstance(element, str) or (not element.isascii() and _SURROGATE_PATTERN.search(element)):
            raise TypeError(f"an element of a string variable must be a valid str, not {element!r:.100}")
    return result


def _convert_numbers(source: NDArray[Any], dtype: np.dtype[Any]) -> NDArray[Any]:
    if np.can_cast(source.dtype, dtype):
        return source.astype(dtype)
    if source.dtype.kind == "c" and dtype.kind != "c":
        _reject_elements(source, source.imag != 0, "has an imaginary part")
        source = source.real
    if dtype.kind in "fc":
        result = source.astype(dtype)
        if np.isinf(result).any():
            for get_part in (np.real, np.imag):
                has_overflowed = np.isinf(get_part(result)) & np.isfinite(get_part(source))
                _reject_elements(source, has_overflowed, "overflows to infinity")
        return result
    if source.dtype.kind == "f":
        _reject_elements(source, np.isinf(source) | (np.trunc(source) != source), "is not an integer")
    minimum, maximum = (0, 1) if dtype.kind == "b" else (np.iinfo(dtype).min, np.iinfo(dtype).max)
    # Python's integers compare exactly, whereas NumPy would round a 64-bit bound to a float.
    for extreme in (int(source.min()), int(source.max())):
        if not minimum <= extreme <= maximum:
            raise OverflowError(f"{extreme} overflows the range {minimum} to {maximum}")
    return source.astype(dtype)


def _reject_elements(source: NDArray[Any], is_rejected: Any, reason: str) -> None:
    if is_rejected.any():
        raise ValueError(f"{source[is_rejected][0].item()!r:.100} {reason}")
