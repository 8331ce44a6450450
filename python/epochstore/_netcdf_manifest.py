"""The structure of a NetCDF file that a checkpoint's variables and attributes do not express.

An import stores the manifest as JSON in one attribute. An export reads it, or derives one if there is none.
"""

from __future__ import annotations

import json
from collections.abc import Mapping
from typing import Any, TypedDict

import numpy as np

from epochstore._groups import MANIFEST_ATTRIBUTE
from epochstore._netcdf_header import RawAttribute, Storage
from epochstore.errors import InvalidArgumentError
from epochstore.reader import Checkpoint

FORMAT_VERSION = 1


class TextForms(TypedDict):
    """How text attributes were stored, where that is not as plain `char`."""

    string_names: list[str]
    trailing_nul_counts: dict[str, int]


class DimensionEntry(TypedDict):
    length: int
    is_unlimited: bool


class VariableEntry(TypedDict):
    dimension_paths: list[str]
    storage: Storage | None
    text_forms: TextForms


class GroupEntry(TypedDict):
    dimensions: dict[str, DimensionEntry]
    variables: dict[str, VariableEntry]
    text_forms: TextForms


class Manifest(TypedDict):
    version: int
    data_model: str
    groups: dict[str, GroupEntry]
    """By path, parents first. The root's path is empty."""


def load_manifest(checkpoint: Checkpoint) -> Manifest | None:
    """Return the manifest of an imported checkpoint."""
    if (text := checkpoint.attrs.get(MANIFEST_ATTRIBUTE)) is None:
        return None
    manifest: Manifest = json.loads(text)
    if manifest["version"] != FORMAT_VERSION:
        raise InvalidArgumentError(f"the NetCDF manifest has version {manifest['version']}, not {FORMAT_VERSION}")
    return manifest


def create_text_forms() -> TextForms:
    """Return the forms of attributes that are all plain."""
    return TextForms(string_names=[], trailing_nul_counts={})


def import_attributes(raw_attributes: Mapping[str, RawAttribute]) -> tuple[dict[str, Any], TextForms]:
    """Return the values that readers expect, and what `export_attributes` needs to restore the raw ones."""
    attributes: dict[str, Any] = {}
    forms = create_text_forms()
    for name, value in raw_attributes.items():
        if isinstance(value, bytes):
            text = value.rstrip(b"\0")
            forms["trailing_nul_counts"].update({name: len(value) - len(text)} if text != value else {})
            try:
                attributes[name] = np.bytes_(text) if name == "_FillValue" else text.decode()
            except UnicodeDecodeError:
                attributes[name] = np.bytes_(text)
        else:
            attributes[name] = value[0] if len(value) == 1 else value
            if isinstance(attributes[name], str):
                forms["string_names"].append(name)
    return attributes, forms


def export_attributes(attributes: Mapping[str, Any], forms: TextForms) -> dict[str, RawAttribute]:
    """Reverse `import_attributes`. Types that NetCDF lacks are widened where that loses no value."""

    def export_value(name: str, value: Any) -> RawAttribute:
        if isinstance(value, str) and name in forms["string_names"]:
            return [value]
        if isinstance(value, str | bytes):
            return (value.encode() if isinstance(value, str) else value) + bytes(
                forms["trailing_nul_counts"].get(name, 0)
            )
        if isinstance(value, list):
            return value
        if value.dtype.kind in "SU":
            return [text.decode() if isinstance(text, bytes) else text for text in value.ravel().tolist()]
        return np.asarray(value, widen_type(value.dtype))

    return {name: export_value(name, value) for name, value in attributes.items()}


def widen_type(dtype: np.dtype[Any]) -> np.dtype[Any]:
    """Return the NetCDF type for `bool`, `float16` and fixed-length text, and any other type as it is."""
    if dtype.kind == "U":
        return np.dtype(object)
    return np.dtype({"bool": "i1", "float16": "f4"}.get(dtype.name, dtype))
