"""Sample files, and descriptions that compare files and checkpoints exactly."""

from __future__ import annotations

import ctypes
from pathlib import Path
from typing import Any

import iris_sample_data
import netCDF4
import numpy as np

import epochstore

SAMPLE_PATHS = sorted(Path(iris_sample_data.path).rglob("*.nc"))
LIBRARY = ctypes.CDLL(netCDF4._netCDF4.__file__)


def describe_values(values: Any) -> object:
    array = np.asarray(values)
    if array.dtype.names:
        return [(name, describe_values(array[name])) for name in array.dtype.names]
    return array.dtype.str, array.shape, array.tolist() if array.dtype.kind == "O" else array.tobytes()


def describe_attributes(owner: Any) -> list[object]:
    """Include the C library's type and length, which tell `char` from `string` and count NUL bytes."""
    descriptions = []
    for name in owner.ncattrs():
        type_id, length = ctypes.c_int(), ctypes.c_size_t()
        address = (owner._grpid, owner._varid if isinstance(owner, netCDF4.Variable) else -1, name.encode())
        assert LIBRARY.nc_inq_att(*address, ctypes.byref(type_id), ctypes.byref(length)) == 0
        descriptions.append((name, type_id.value, length.value, describe_values(owner.getncattr(name, "latin-1"))))
    return descriptions


def describe_group(group: Any) -> list[object]:
    dimensions = [(name, len(dimension), dimension.isunlimited()) for name, dimension in group.dimensions.items()]
    variables = [
        (
            (name, variable.dtype, [(dimension.group().path, dimension.name) for dimension in variable.get_dims()]),
            (variable.chunking(), variable.filters(), variable.endian()),
            describe_attributes(variable),
            describe_values(variable[...]),
        )
        for name, variable in group.variables.items()
    ]
    children = [describe_group(child) for child in group.groups.values()]
    return [group.path, group.data_model, dimensions, describe_attributes(group), *variables, *children]


def describe_file(path: Path) -> list[object]:
    with netCDF4.Dataset(path) as dataset:
        dataset.set_auto_maskandscale(False)
        dataset.set_auto_chartostring(False)
        return describe_group(dataset)


def describe_checkpoint(checkpoint: epochstore.Checkpoint) -> list[object]:
    def describe_mapping(attributes: dict[str, Any]) -> list[object]:
        return [(name, type(value), describe_values(value)) for name, value in attributes.items()]

    variables = [
        (
            (name, variable.dims, variable.is_incremental, describe_values(variable.fill_value)),
            describe_mapping(variable.attrs),
            describe_values(variable[...]),
        )
        for name, variable in checkpoint.items()
    ]
    return [checkpoint.step, describe_mapping(checkpoint.attrs), *variables]
