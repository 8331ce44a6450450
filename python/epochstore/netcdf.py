"""Imports a NetCDF file as a checkpoint, and exports a checkpoint as a NetCDF file.

Values are copied as stored, with no masking or scaling, in blocks of bounded size.
"""

from __future__ import annotations

import errno
import itertools
import json
import os
import tempfile
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import Any

import netCDF4
import numpy as np
from numpy.typing import NDArray

from epochstore import _netcdf_header as header
from epochstore._groups import MANIFEST_ATTRIBUTE, join_path, select_group
from epochstore._netcdf_manifest import (
    FORMAT_VERSION,
    DimensionEntry,
    GroupEntry,
    Manifest,
    VariableEntry,
    create_text_forms,
    export_attributes,
    import_attributes,
    load_manifest,
    widen_type,
)
from epochstore._types import resolve_dimension_names
from epochstore.errors import InvalidArgumentError
from epochstore.reader import Checkpoint, Variable
from epochstore.run import Run
from epochstore.writer import CheckpointInfo, CheckpointWriter

BLOCK_BYTES_MAX = 32 << 20
# What a string of any length is assumed to take in a block.
_STRING_BYTES_ESTIMATE = 256


def import_netcdf(path: str | os.PathLike[str], run: Run, step: int = 0) -> CheckpointInfo:
    """Write the file as a checkpoint of `run`. Like any first checkpoint of a job, this takes the run over."""
    with _open_file(path, "r") as dataset, run.begin_checkpoint(step) as checkpoint:
        groups = {group.path.strip("/"): _import_group(group, checkpoint) for group in _iter_groups(dataset)}
        manifest = Manifest(version=FORMAT_VERSION, data_model=dataset.data_model, groups=groups)
        checkpoint.attrs[MANIFEST_ATTRIBUTE] = json.dumps(manifest)
        return checkpoint.commit()


def export_netcdf(checkpoint: Checkpoint, path: str | os.PathLike[str], *, overwrite: bool = False) -> None:
    """Write the checkpoint as a file, which appears at `path` only when it is complete."""
    output_path = Path(path).absolute()
    if not overwrite and output_path.exists():
        raise FileExistsError(errno.EEXIST, "the output exists, and overwrite is not set", str(output_path))
    variables = {variable.name: variable for variable in checkpoint.list_variables()}
    manifest = load_manifest(checkpoint) or _derive_manifest(checkpoint, variables)
    with tempfile.TemporaryDirectory(prefix=".epochstore-export-", dir=output_path.parent) as directory:
        partial_path = Path(directory) / "partial.nc"
        with _open_file(partial_path, "w", manifest["data_model"]) as dataset:
            _write_header(dataset, manifest, checkpoint, variables)
        with _open_file(partial_path, "a") as dataset:
            for name, variable in variables.items():
                target = dataset[name]
                for block in _iter_blocks(variable.shape, variable.dtype, variable.chunks):
                    target[(*block, ...)] = _convert_elements(variable[(*block, ...)])
        with partial_path.open("rb") as file:
            os.fsync(file.fileno())
        partial_path.replace(output_path)


def _open_file(path: str | os.PathLike[str], mode: Any, data_model: Any = "NETCDF4") -> Any:
    # An absolute path cannot be taken for a URL.
    dataset = netCDF4.Dataset(os.path.abspath(path), mode, format=data_model)
    dataset.set_auto_maskandscale(False)
    dataset.set_auto_chartostring(False)
    return dataset


def _iter_groups(group: Any) -> Iterator[Any]:
    yield group
    for child in group.groups.values():
        yield from _iter_groups(child)


def _iter_blocks(shape: tuple[int, ...], dtype: np.dtype[Any], chunks: Any) -> Iterator[tuple[slice, ...]]:
    """Tile `shape` with blocks of at most `BLOCK_BYTES_MAX`, which are made of whole `chunks` if one fits."""
    if 0 in shape:
        return
    element_count_max = BLOCK_BYTES_MAX // (_STRING_BYTES_ESTIMATE if dtype.kind == "O" else dtype.itemsize)
    lengths = list(chunks) if chunks and np.prod(chunks) <= element_count_max else [1] * len(shape)
    for axis in reversed(range(len(shape))):
        lengths[axis] = min(shape[axis], lengths[axis] * max(1, element_count_max // int(np.prod(lengths))))
    ranges = [range(0, limit, length) for limit, length in zip(shape, lengths, strict=True)]
    for starts in itertools.product(*ranges):
        yield tuple(slice(start, min(start + axis.step, axis.stop)) for start, axis in zip(starts, ranges, strict=True))


def _import_group(group: Any, checkpoint: CheckpointWriter) -> GroupEntry:
    if type_names := [*group.cmptypes, *group.vltypes, *group.enumtypes]:
        raise InvalidArgumentError(
            f"group {group.path!r} has the user-defined types {type_names}, which a checkpoint cannot hold"
        )
    attributes, text_forms = import_attributes(header.read_attributes(group))
    checkpoint.attrs.update({join_path(group.path, name): value for name, value in attributes.items()})
    return GroupEntry(
        dimensions={
            name: DimensionEntry(length=len(dimension), is_unlimited=dimension.isunlimited())
            for name, dimension in group.dimensions.items()
        },
        variables={name: _import_variable(source, checkpoint) for name, source in group.variables.items()},
        text_forms=text_forms,
    )


def _import_variable(source: Any, checkpoint: CheckpointWriter) -> VariableEntry:
    attributes, text_forms = import_attributes(header.read_attributes(source))
    name = join_path(source.group().path, source.name)
    target = checkpoint.define(name, source.shape, source.dtype, dims=source.dimensions, attrs=attributes)
    storage = None
    if (filters := source.filters()) is not None:
        storage = header.Storage(
            chunks=None if source.chunking() == "contiguous" else source.chunking(),
            deflate_level=filters["complevel"] if filters["zlib"] else 0,
            is_shuffled=filters["shuffle"],
            has_checksum=filters["fletcher32"],
            is_big_endian=source.endian() == "big",
        )
    for block in _iter_blocks(target.shape, target.dtype, storage and storage["chunks"]):
        target[block] = source[block or ...]
    dimension_paths = [join_path(dimension.group().path, dimension.name) for dimension in source.get_dims()]
    return VariableEntry(dimension_paths=dimension_paths, storage=storage, text_forms=text_forms)


def _convert_elements(elements: NDArray[Any]) -> NDArray[Any]:
    """Return a type that NetCDF has. The parts of a complex number or of fixed-length bytes become a last dimension."""
    if elements.dtype.kind == "c":
        return np.stack([elements.real, elements.imag], axis=-1)
    if elements.dtype.kind == "S" and elements.itemsize > 1:
        return elements[..., None].view("S1")
    return elements.astype(widen_type(elements.dtype), copy=False)


def _derive_manifest(checkpoint: Checkpoint, variables: Mapping[str, Variable]) -> Manifest:
    """Describe a checkpoint that was not imported. All dimensions are in the root group."""
    groups: dict[str, GroupEntry] = {}
    for path in ["", *variables, *checkpoint.attrs]:
        for depth in range(path.count("/") + 1):
            entry = GroupEntry(dimensions={}, variables={}, text_forms=create_text_forms())
            groups.setdefault("/".join(path.split("/")[:depth]), entry)
    for path, variable in variables.items():
        part_shape = _convert_elements(np.empty(0, variable.dtype)).shape[1:]
        part_names = ["complex" if variable.dtype.kind == "c" else f"string{length}" for length in part_shape]
        names = [*resolve_dimension_names(variable), *part_names]
        for name, length in zip(names, variable.shape + part_shape, strict=True):
            # NetCDF has no fixed dimension of length 0.
            dimension = groups[""]["dimensions"].setdefault(
                name, DimensionEntry(length=length, is_unlimited=not length)
            )
            if dimension["length"] != length:
                raise InvalidArgumentError(
                    f"dimension {name!r} has length {length} in variable {path!r}, but {dimension['length']} in another"
                )
        group_path, _, name = path.rpartition("/")
        text_forms = create_text_forms()
        groups[group_path]["variables"][name] = VariableEntry(
            dimension_paths=names, storage=None, text_forms=text_forms
        )
    return Manifest(version=FORMAT_VERSION, data_model="NETCDF4", groups=groups)


def _write_header(dataset: Any, manifest: Manifest, checkpoint: Checkpoint, variables: Mapping[str, Variable]) -> None:
    groups = {path: dataset.createGroup(path) if path else dataset for path in manifest["groups"]}
    dimensions = {
        join_path(path, name): groups[path].createDimension(name, None if entry["is_unlimited"] else entry["length"])
        for path, group_entry in manifest["groups"].items()
        for name, entry in group_entry["dimensions"].items()
    }
    group_attributes = {name: value for name, value in checkpoint.attrs.items() if name != MANIFEST_ATTRIBUTE}
    with header.enter_define_mode(dataset):
        for path, group_entry in manifest["groups"].items():
            attributes = export_attributes(select_group(group_attributes, path), group_entry["text_forms"])
            header.write_attributes(groups[path], header.GLOBAL_VARIABLE_ID, attributes)
            for name, entry in group_entry["variables"].items():
                variable = variables[join_path(path, name)]
                dtype = _convert_elements(np.empty(0, variable.dtype)).dtype
                used_dimensions = [dimensions[dimension_path] for dimension_path in entry["dimension_paths"]]
                variable_id = header.define_variable(groups[path], name, dtype, used_dimensions, entry["storage"])
                attributes = export_attributes(variable.attrs, entry["text_forms"])
                if variable.fill_value is not None and variable.dtype.kind in "iuf":
                    attributes.setdefault("_FillValue", np.asarray(variable.fill_value, dtype))
                header.write_attributes(groups[path], variable_id, attributes)
