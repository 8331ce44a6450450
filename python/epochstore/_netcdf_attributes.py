"""Converts between a file's raw attributes and the values that a checkpoint's readers expect."""

from __future__ import annotations

from collections.abc import Mapping
from typing import Any, NotRequired, TypedDict

import numpy as np

from epochstore._netcdf_tree import (
    RawAttribute,
    decode_text,
    deserialize_type,
    encode_text,
    is_netcdf_type,
    list_members,
    serialize_type,
)
from epochstore.errors import InvalidArgumentError

FILL_VALUE_ATTRIBUTE = "_FillValue"


class AttributeForms(TypedDict):
    """How the file stores attributes, where their values in the checkpoint do not determine that."""

    string_names: list[str]
    trailing_nul_counts: dict[str, int]
    raw_values: NotRequired[dict[str, tuple[int, Any]]]
    """The index and the serialized value of each attribute that has no exact equivalent in a checkpoint."""


def serialize_value(value: Any) -> Any:
    """Return a JSON value for a raw attribute or an attribute of a checkpoint."""
    if value is None or isinstance(value, str | list):
        return value
    if isinstance(value, bytes):
        return {"bytes": value.hex()}
    entry = serialize_type(value.dtype)
    # The assignment leaves the padding of a compound type zero.
    values = np.zeros(value.shape, deserialize_type(entry))
    for member in list_members(value.dtype):
        member.view_values(values)[...] = member.view_values(value)
    return {"type": entry, "shape": list(value.shape), "data": values.tobytes().hex()}


def deserialize_value(entry: Any) -> Any:
    """Reverse `serialize_value`."""
    if not isinstance(entry, dict):
        return entry
    if "bytes" in entry:
        return bytes.fromhex(entry["bytes"])
    return np.frombuffer(bytearray.fromhex(entry["data"]), deserialize_type(entry["type"])).reshape(entry["shape"])[()]


def import_attributes(
    raw_attributes: Mapping[str, RawAttribute], owner_type: np.dtype[Any] | None = None
) -> tuple[dict[str, Any], AttributeForms]:
    """Return the checkpoint's attributes, and what `export_attributes` needs to restore the raw ones."""
    attributes: dict[str, Any] = {}
    forms = AttributeForms(string_names=[], trailing_nul_counts={})
    for index, (name, value) in enumerate(raw_attributes.items()):
        imported = _import_attribute(name, value, owner_type)
        if repeated_names := imported.keys() & attributes.keys():
            raise InvalidArgumentError(f"two attributes would have the name {repeated_names.pop()!r}")
        attributes |= imported
        if isinstance(value, bytes) and value.endswith(b"\0"):
            forms["trailing_nul_counts"][name] = len(value) - len(value.rstrip(b"\0"))
        elif isinstance(value, list) and len(value) == 1:
            forms["string_names"].append(name)
        elif isinstance(value, np.ndarray) and value.dtype.names and not is_netcdf_type(value.dtype):
            continue
        restored = _export_value(name, imported[name], forms) if name in imported else None
        if serialize_value(restored) != serialize_value(value):
            forms.setdefault("raw_values", {})[name] = (index, serialize_value(value))
    return attributes, forms


def export_attributes(
    attributes: Mapping[str, Any], forms: AttributeForms | None, owner_type: np.dtype[Any] | None = None
) -> dict[str, RawAttribute]:
    """Reverse `import_attributes`."""
    forms = forms or AttributeForms(string_names=[], trailing_nul_counts={})
    items = [(name, _export_value(name, value, forms)) for name, value in attributes.items()]
    for raw_name, (index, entry) in forms.get("raw_values", {}).items():
        imported = _import_attribute(raw_name, deserialize_value(entry), owner_type)
        # A program may have copied the manifest to a checkpoint with other attributes.
        if all(serialize_value(attributes.get(name)) == serialize_value(value) for name, value in imported.items()):
            items = [item for item in items if item[0] not in imported]
            items.insert(index, (raw_name, deserialize_value(entry)))
    return dict(items)


def _import_attribute(name: str, value: RawAttribute, owner_type: np.dtype[Any] | None) -> dict[str, Any]:
    """A compound value becomes one attribute per member, and a `_FillValue` that no element can equal becomes none."""
    if name == FILL_VALUE_ATTRIBUTE and owner_type is not None:
        fill_value = _import_fill_value(value, owner_type)
        return {} if fill_value is None else {name: fill_value}
    if owner_type is None:
        name = name.replace("/", "%2F")
    if isinstance(value, bytes):
        return {name: _import_texts([decode_text(value.rstrip(b"\0"))])}
    if isinstance(value, list):
        return {name: _import_texts(value)}
    attributes = {}
    for member in list_members(value.dtype):
        values = member.view_values(value)
        if member.dtype.kind == "O":
            attributes[member.format_name(name)] = _import_texts(values.ravel().tolist())
        else:
            attributes[member.format_name(name)] = values[0] if values.shape == (1,) else values.view(member.dtype)
    return attributes


def _import_texts(texts: list[str | None]) -> Any:
    encoded_texts = [encode_text(text or "") for text in texts]
    values: Any
    try:
        values = [text.decode() for text in encoded_texts]
    except UnicodeDecodeError:
        values = np.array(encoded_texts)
    return values[0] if len(values) == 1 else values


def _import_fill_value(value: RawAttribute, dtype: np.dtype[Any]) -> Any:
    """Return `value` as an element of `dtype`, or `None` if that would change more than a float's rounding."""
    if not isinstance(value, np.ndarray):
        if isinstance(value, list) and len(value) != 1:
            return None
        text = value.rstrip(b"\0") if isinstance(value, bytes) else encode_text(value[0] or "")
        if dtype.kind == "S":
            return np.bytes_(text) if len(text) <= dtype.itemsize else None
        decoded = _import_texts([decode_text(text)])
        return decoded if dtype.kind == "O" and isinstance(decoded, str) else None
    if value.size != 1 or dtype.kind not in "biufc" or value.dtype.kind not in "biuf" + dtype.kind:
        return None
    with np.errstate(all="ignore"):
        element = value.astype(dtype).flat[0]
    is_valid = np.isinf(element) == np.isinf(value.item()) if dtype.kind in "fc" else element.item() == value.item()
    return element if is_valid else None


def _export_value(name: str, value: Any, forms: AttributeForms) -> RawAttribute:
    if isinstance(value, str) and name in forms["string_names"]:
        return [value]
    if isinstance(value, str | bytes):
        return bytes(value.encode() if isinstance(value, str) else value) + bytes(
            forms["trailing_nul_counts"].get(name, 0)
        )
    if isinstance(value, list):
        return value
    if value.dtype.kind in "SU":
        return [decode_text(text) if isinstance(text, bytes) else text for text in value.ravel().tolist()]
    return np.array(value, ndmin=1)
