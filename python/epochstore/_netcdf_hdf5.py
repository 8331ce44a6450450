"""Reads NetCDF-4 and other HDF5 files with h5py.

The NetCDF library omits the datasets and attributes whose types it lacks, reads `float16` as strings, and cuts a
dataset to the length of its dimension scale. Here every link, type and shape comes from HDF5, and the conventions of
the NetCDF-4 format specification only name the dimensions.
"""

from __future__ import annotations

import contextlib
import ctypes
import functools
import itertools
import os
import uuid
from typing import Any

import h5py
import netCDF4
import numpy as np
from numpy.typing import NDArray

from epochstore._netcdf_tree import (
    Array,
    Block,
    Dimension,
    Group,
    RawAttribute,
    Storage,
    Tree,
    build_origin_block,
    decode_text,
    deserialize_type,
    get_block_shape,
    get_type_code,
    join_path,
    list_ancestors,
    list_members,
    map_elements,
    read_descriptor_version,
    serialize_type,
)
from epochstore._netcdf_worker import translate_errors
from epochstore.errors import InvalidArgumentError

_FORMAT_ATTRIBUTES = {"DIMENSION_LIST", "_Netcdf4Dimid", "_Netcdf4Coordinates", "_NCProperties", "_nc3_strict"}
_SCALE_ATTRIBUTES = {"CLASS", "NAME", "REFERENCE_LIST"}
_DIMENSION_ONLY_PREFIX = b"This is a netCDF dimension but not a netCDF variable"
# The prefix of a variable that has the name of a dimension, but is not its coordinate.
_NON_COORDINATE_PREFIX = "_nc4_non_coord_"
# The ids of bzip2, Blosc and Zstandard, which the netCDF4 package includes and h5py does not.
_NETCDF_FILTER_IDS = {307, 32001, 32015}


def open_hdf5_file(file: Any) -> Tree:
    """Describe everything in an `h5py.File`, or raise an error that names what a checkpoint cannot hold."""
    builder = _TreeBuilder("NETCDF4_CLASSIC" if "_nc3_strict" in file.attrs else "NETCDF4")
    builder.add_group("", file["/"], [])
    named_types = [dtype for group in builder.tree.groups.values() for dtype in group.types.values()]
    if any(dtype.kind == "b" for dtype in named_types) and builder.is_netcdf:
        # h5py reads a NetCDF enum of FALSE and TRUE as Boolean, and so its fill value as true. The setting is global,
        # but a worker process handles only this file.
        h5py.get_config().bool_names = (uuid.uuid4().hex.encode(), uuid.uuid4().hex.encode())
        return open_hdf5_file(file)
    builder.assign_dimensions()
    return builder.tree


def find_dataset(file: Any, path: str) -> Any:
    """Return the dataset of the NetCDF variable at `path`."""
    group_path, _, name = path.rpartition("/")
    prefixed_path = join_path(group_path, _NON_COORDINATE_PREFIX + name)
    return file[prefixed_path if prefixed_path in file else path]


class _TreeBuilder:
    def __init__(self, data_model: str) -> None:
        self.tree = Tree(data_model, {})
        self.is_netcdf = False
        # Subgroups come first, which is the order in which the NetCDF library numbers anonymous dimensions.
        self._datasets: list[tuple[str, Any, Array]] = []
        self._paths_by_scale: dict[Any, str] = {}
        self._scale_lengths: dict[str, int] = {}
        self._paths_by_dimension_id: dict[int, str] = {}

    def add_group(self, path: str, source: Any, ancestors: list[Any]) -> None:
        with translate_errors(f"group {'/' + path!r}"):
            if source in ancestors:
                raise InvalidArgumentError("it is a link to a group that contains it")
            group = self.tree.groups[path] = Group(attributes=_read_attributes(source))
            names = list(source)
        children = {}
        for name in names:
            with translate_errors(f"link {join_path(path, name)!r}"):
                if isinstance(name, bytes):
                    raise InvalidArgumentError("its name is not UTF-8")
                children[name] = source[name]
                if children[name].id.fileno != source.id.fileno:
                    self._record_linked_file(source.file, children[name].file)
        datasets = {name: child for name, child in children.items() if isinstance(child, h5py.Dataset)}
        self.is_netcdf = self.is_netcdf or any(map(_has_netcdf_attributes, [source, *datasets.values()]))
        self._add_dimensions(path, {name: dataset for name, dataset in datasets.items() if _is_scale(dataset)})
        for name, child in children.items():
            if isinstance(child, h5py.Group):
                self.add_group(join_path(path, name), child, [*ancestors, source])
        for name, dataset in datasets.items():
            if not _is_dimension_only(dataset):
                with translate_errors(f"variable {join_path(path, name)!r}"):
                    array = _describe_dataset(dataset)
                    if group.arrays.setdefault(name.removeprefix(_NON_COORDINATE_PREFIX), array) is not array:
                        raise InvalidArgumentError("another variable has the same name")
                self._datasets.append((path, dataset, array))
        for name, child in children.items():
            if isinstance(child, h5py.Datatype):
                with translate_errors(f"type {join_path(path, name)!r}"):
                    group.types[name] = _convert_type(child.dtype)

    def _record_linked_file(self, parent_file: Any, file: Any) -> None:
        path = os.path.abspath(file.filename)
        if file.filename != parent_file.filename and path not in self.tree.file_versions:
            self.tree.file_versions[path] = read_descriptor_version(file.id.get_vfd_handle())

    def _add_dimensions(self, group_path: str, scales: dict[str, Any]) -> None:
        dimension_ids = {
            name: int(np.ravel(scale.attrs.get("_Netcdf4Dimid", default_id))[0])
            for default_id, (name, scale) in enumerate(scales.items(), len(self._paths_by_scale))
        }
        for name in sorted(scales, key=dimension_ids.__getitem__):
            scale, path = scales[name], join_path(group_path, name)
            is_unlimited = scale.maxshape[0] is None
            # An unlimited dimension has the length of its longest variable.
            dimension = Dimension(length=0 if is_unlimited else scale.shape[0], is_unlimited=is_unlimited)
            self.tree.groups[group_path].dimensions[name] = dimension
            self._scale_lengths[path] = scale.shape[0]
            self._paths_by_scale[scale.id] = self._paths_by_dimension_id[dimension_ids[name]] = path

    def assign_dimensions(self) -> None:
        for group_path, dataset, array in self._datasets:
            shape_max, scale_paths = dataset.maxshape, self._find_scale_paths(dataset, len(array.shape))
            for axis, (length, path) in enumerate(zip(array.shape, scale_paths, strict=True)):
                required = Dimension(length=length, is_unlimited=axis < len(shape_max) and shape_max[axis] is None)
                if path is None or not self._is_usable(path, group_path, required):
                    path = self._select_anonymous_dimension(group_path, required, array.dimension_paths)
                dimension = self._get_dimension(path)
                dimension["length"] = max(dimension["length"], length)
                array.dimension_paths.append(path)
        for _, _, array in self._datasets:
            array.shape = tuple(self._get_dimension(path)["length"] for path in array.dimension_paths)

    def _get_dimension(self, path: str) -> Dimension:
        group_path, _, name = path.rpartition("/")
        return self.tree.groups[group_path].dimensions[name]

    def _find_scale_paths(self, dataset: Any, axis_count: int) -> list[str | None]:
        def find_path(axis: int) -> str | None:
            if axis == 0 and dataset.id in self._paths_by_scale:
                return self._paths_by_scale[dataset.id]
            # A tool that copies a dataset without its scales leaves dangling references.
            with contextlib.suppress(LookupError, ValueError, OSError, TypeError):
                return self._paths_by_scale[h5py.h5r.dereference(references[axis][-1], dataset.id)]
            dimension_ids = np.ravel(dataset.attrs.get("_Netcdf4Coordinates", []))
            return self._paths_by_dimension_id.get(dimension_ids[axis]) if axis < len(dimension_ids) else None

        references: Any = []
        with contextlib.suppress(LookupError, ValueError, OSError):
            references = dataset.attrs["DIMENSION_LIST"]
        return [*map(find_path, range(axis_count))]

    def _is_usable(self, path: str, group_path: str, required: Dimension) -> bool:
        is_unlimited = required["is_unlimited"] and self._get_dimension(path)["is_unlimited"]
        is_matching = is_unlimited or self._scale_lengths[path] == required["length"]
        return is_matching and path.rpartition("/")[0] in list_ancestors(group_path)

    def _select_anonymous_dimension(self, group_path: str, required: Dimension, used_paths: list[str]) -> str:
        """Reuse or add a dimension as the NetCDF library does, but never one whose length may still grow."""
        dimensions = self.tree.groups[group_path].dimensions
        for name, dimension in dimensions.items():
            path = join_path(group_path, name)
            may_grow = dimension["is_unlimited"] and path in self._scale_lengths
            if dimension == required and path not in used_paths and not may_grow:
                return path
        indices = itertools.count(sum(len(group.dimensions) for group in self.tree.groups.values()))
        name = next(name for index in indices if (name := f"phony_dim_{index}") not in dimensions)
        dimensions[name] = required
        return join_path(group_path, name)


def _is_scale(source: Any) -> bool:
    return isinstance(source, h5py.Dataset) and bool(source.shape) and source.is_scale


def _is_dimension_only(source: Any) -> bool:
    return _is_scale(source) and np.bytes_(source.attrs.get("NAME", b"")).startswith(_DIMENSION_ONLY_PREFIX)


def _has_netcdf_attributes(source: Any) -> bool:
    return _is_dimension_only(source) or any(name in source.attrs for name in _FORMAT_ATTRIBUTES - {"DIMENSION_LIST"})


def _convert_type(dtype: np.dtype[Any]) -> np.dtype[Any]:
    """Return the element type in native byte order, if a checkpoint can hold all its members."""
    dtype = dtype.base
    if dtype.names is not None:
        for name in dtype.names:
            _convert_type(dtype[name])
    elif dtype.kind == "O" and not h5py.check_string_dtype(dtype):
        kind = "reference" if h5py.check_ref_dtype(dtype) else "variable-length sequence"
        raise InvalidArgumentError(f"a checkpoint cannot hold its {kind} type")
    elif dtype.kind not in "biufcSO" or dtype.char in "gG":
        kind = "long double" if dtype.char in "gG" else "opaque"
        raise InvalidArgumentError(f"a checkpoint cannot hold its {kind} type {dtype}")
    return deserialize_type(serialize_type(dtype))


def _read_attributes(source: Any) -> dict[str, RawAttribute]:
    hidden_names = _FORMAT_ATTRIBUTES | (_SCALE_ATTRIBUTES if _is_scale(source) else set())
    names: list[bytes] = []
    is_ordered = source.id.get_create_plist().get_attr_creation_order() & h5py.h5p.CRT_ORDER_TRACKED
    options = {"index_type": h5py.h5.INDEX_CRT_ORDER} if is_ordered else {"order": h5py.h5.ITER_NATIVE}
    h5py.h5a.iterate(source.id, names.append, **options)
    attributes = {}
    for encoded_name in names:
        if (name := decode_text(encoded_name)) not in hidden_names:
            with translate_errors(f"attribute {name!r}"):
                attributes[name] = _read_attribute(h5py.h5a.open(source.id, encoded_name))
    return attributes


def _read_attribute(attribute: Any) -> RawAttribute:
    dtype = _convert_type(attribute.dtype)
    if attribute.shape is None or 0 in attribute.shape:
        return b"" if dtype.kind == "S" else [] if dtype.kind == "O" else np.empty(0, dtype)
    if dtype.kind not in "SO":
        values = np.zeros(attribute.shape, attribute.dtype)
        attribute.read(values, mtype=h5py.h5t.py_create(attribute.dtype))
        return _decode_strings(np.atleast_1d(values).astype(dtype).view(dtype))
    # The file's own type prevents h5py's conversions, which cut at a NUL byte and read a NULL string as empty.
    values = np.zeros(attribute.shape + attribute.dtype.shape, dtype if dtype.kind == "S" else np.uintp)
    attribute.read(values, mtype=attribute.get_type())
    if dtype.kind == "S":
        return [decode_text(text) for text in values.ravel().tolist()] if values.ndim else values.tobytes()
    # The strings are freed when the worker process exits.
    return [decode_text(ctypes.string_at(pointer)) if pointer else None for pointer in values.ravel().tolist()]


def _decode_strings(values: NDArray[Any]) -> NDArray[Any]:
    for member in list_members(values.dtype):
        if member.dtype.kind == "O":
            texts = member.view_values(values)
            texts[...] = map_elements(lambda text: text if isinstance(text, str) else decode_text(text or b""), texts)
    return values


def _describe_dataset(dataset: Any) -> Array:
    if dataset.shape is None:
        raise InvalidArgumentError("it has a null dataspace, and so no shape")
    if dataset.is_virtual or dataset.external:
        raise InvalidArgumentError("it has virtual or external storage, whose missing parts HDF5 does not report")
    dtype, attributes, properties = (
        _convert_type(dataset.dtype),
        _read_attributes(dataset),
        dataset.id.get_create_plist(),
    )
    filters = {entry[0]: entry[2] for entry in map(properties.get_filter, range(properties.get_nfilters()))}
    for filter_id in filters.keys() - _NETCDF_FILTER_IDS:
        if not h5py.h5z.filter_avail(filter_id):
            raise InvalidArgumentError(f"it needs the HDF5 filter {filter_id}, which is not in HDF5_PLUGIN_PATH")
    storage = Storage(
        chunks=dataset.chunks and [*dataset.chunks, *dataset.dtype.shape],
        deflate_level=filters.get(h5py.h5z.FILTER_DEFLATE, [0])[0],
        is_shuffled=h5py.h5z.FILTER_SHUFFLE in filters,
        has_checksum=h5py.h5z.FILTER_FLETCHER32 in filters,
        is_big_endian=dataset.dtype.byteorder == ">",
    )

    def read_block(block: Block) -> NDArray[Any]:
        # The dimensions of an HDF5 array type follow those of the dataspace.
        outer_block, inner_block = block[: dataset.ndim], block[dataset.ndim :]
        stored_block = tuple(
            slice(*part.indices(limit)) for part, limit in zip(outer_block, dataset.shape, strict=True)
        )
        values = np.zeros(get_block_shape(block), dtype)
        if get_block_shape(stored_block) != get_block_shape(outer_block):
            values[...] = _get_padding_value(dataset)
        if 0 not in get_block_shape(stored_block):
            source = _open_netcdf_variable(dataset) if _NETCDF_FILTER_IDS & filters.keys() else dataset
            stored = np.asarray(source[(*stored_block, ...)], object if dtype.kind == "O" else None)
            values[(*build_origin_block(get_block_shape(stored_block)), ...)] = stored[(..., *inner_block)]
        return _decode_strings(values)

    return Array(dtype, dataset.shape + dataset.dtype.shape, [], attributes, read_block, storage)


def _get_padding_value(dataset: Any) -> Any:
    """Return what NetCDF reads between the end of `dataset` and the end of its unlimited dimension."""
    if dataset.id.get_create_plist().fill_value_defined() == h5py.h5d.FILL_VALUE_USER_DEFINED:
        return dataset.fillvalue
    return dataset.attrs.get("_FillValue", netCDF4.default_fillvals.get(get_type_code(dataset.dtype), 0))


@functools.lru_cache(1)
def _open_netcdf_file(path: str) -> Any:
    file = netCDF4.Dataset(path)
    file.set_auto_maskandscale(False)
    file.set_auto_chartostring(False)
    return file


def _open_netcdf_variable(dataset: Any) -> Any:
    variable = _open_netcdf_file(dataset.file.filename)[dataset.name.replace(f"/{_NON_COORDINATE_PREFIX}", "/")]
    is_cut = any(length < stored_length for length, stored_length in zip(variable.shape, dataset.shape, strict=True))
    if is_cut or list_members(np.dtype(variable.dtype)) != list_members(dataset.dtype):
        raise InvalidArgumentError("only the NetCDF library has its compression filter, but misreads its type or shape")
    return variable
