"""How a checkpoint holds NetCDF's groups: a group's variables and attributes have names of the form `GROUP/NAME`."""

from __future__ import annotations

from collections.abc import Mapping
from typing import TypeVar

ItemT = TypeVar("ItemT")

MANIFEST_ATTRIBUTE = "/netcdf"
"""The attribute of an imported checkpoint that describes the file's structure. No NetCDF name starts with a slash."""


def join_path(group: str, name: str) -> str:
    """Return the name in the checkpoint of an item in `group`."""
    return f"{group.strip('/')}/{name}".removeprefix("/")


def select_group(items: Mapping[str, ItemT], group: str) -> dict[str, ItemT]:
    """Return the items that are directly in `group`, by their names there."""
    return {
        path.rpartition("/")[2]: item for path, item in items.items() if path.rpartition("/")[0] == group.strip("/")
    }
