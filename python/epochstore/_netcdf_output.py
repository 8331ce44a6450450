"""Writes the values of a tree to a file, while threads read and compress the next blocks."""

from __future__ import annotations

import collections
import functools
import zlib
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any, NamedTuple, TypeVar

import h5py
import numpy as np
from numpy.typing import NDArray

from epochstore._netcdf_hdf5 import find_dataset
from epochstore._netcdf_library import FileWriter
from epochstore._netcdf_tree import (
    Array,
    Block,
    Tree,
    build_origin_block,
    estimate_bytes,
    get_block_shape,
    iter_blocks,
    iter_tiles,
)

ResultT = TypeVar("ResultT")


class _ChunkFormat(NamedTuple):
    """The properties of an HDF5 dataset, copied because h5py serializes all access to them."""

    shape: tuple[int, ...]
    dtype: np.dtype[Any]
    is_shuffled: bool
    deflate_level: int


def write_file(path: str, tree: Tree, thread_count: int, block_bytes_max: int) -> None:
    """Create the file of `tree`, whose arrays have NetCDF types and whose names are legal."""
    arrays = dict(tree.iter_arrays())
    deflated = {
        name: arrays.pop(name) for name in list(arrays) if _is_deflated_in_threads(arrays[name], block_bytes_max)
    }
    writer = FileWriter(path, tree)
    reads = (
        functools.partial(_read_block, name, array, block)
        for name, array in arrays.items()
        for block in iter_blocks(array.shape, array.dtype, array.get_chunks(), block_bytes_max)
    )
    for name, block, values in _iter_results(reads, thread_count):
        writer.write_block(name, block, values)
    writer.close_file()
    if deflated:
        with h5py.File(path, "r+") as file:
            for name, array in deflated.items():
                _write_deflated(find_dataset(file, name), array, thread_count, block_bytes_max)


def _iter_results(calls: Iterable[Callable[[], ResultT]], thread_count: int) -> Iterator[ResultT]:
    """Yield the results in order. Unlike `Executor.map`, run at most `thread_count` calls ahead of the consumer."""
    futures: collections.deque[Future[ResultT]] = collections.deque()
    with ThreadPoolExecutor(thread_count) as threads:
        for call in calls:
            futures.append(threads.submit(call))
            if len(futures) > thread_count:
                yield futures.popleft().result()
        while futures:
            yield futures.popleft().result()


def _read_block(name: str, array: Array, block: Block) -> tuple[str, Block, NDArray[Any]]:
    return name, block, array.read_block(block)


def _is_deflated_in_threads(array: Array, block_bytes_max: int) -> bool:
    """HDF5 compresses in the calling thread, so large arrays with only shuffle and deflate bypass its filters."""
    if not array.storage or not array.storage["deflate_level"] or array.storage["has_checksum"]:
        return False
    return array.dtype.kind in "iuf" and estimate_bytes(array.shape, array.dtype) > block_bytes_max


def _write_deflated(dataset: Any, array: Array, thread_count: int, block_bytes_max: int) -> None:
    dataset.resize(array.shape)
    # h5py reports an enum of FALSE and TRUE as Boolean, which has no room for a fill value.
    dtype = dataset.id.get_type().get_super().dtype if dataset.dtype.kind == "b" else dataset.dtype
    chunk_format = _ChunkFormat(dataset.chunks, dtype, dataset.shuffle, dataset.compression_opts)
    block_bytes = max(block_bytes_max, estimate_bytes(chunk_format.shape, array.dtype))
    blocks = iter_blocks(array.shape, array.dtype, chunk_format.shape, block_bytes)
    calls = (functools.partial(_deflate_block, array, block, chunk_format) for block in blocks)
    for chunks in _iter_results(calls, thread_count):
        for start, data in chunks.items():
            dataset.id.write_direct_chunk(start, data)


def _deflate_block(array: Array, block: Block, chunk_format: _ChunkFormat) -> dict[tuple[int, ...], bytes]:
    """Return the stored bytes of each chunk of `block`, by the index of its first element."""
    values, chunks = array.read_block(block), {}
    for part in iter_tiles(values.shape, chunk_format.shape):
        # HDF5 stores whole chunks at the edges too.
        chunk = np.zeros(chunk_format.shape, chunk_format.dtype)
        chunk[build_origin_block(get_block_shape(part))] = values[part]
        element_bytes = chunk.view(np.uint8).reshape(-1, chunk.itemsize)
        data = (element_bytes.T if chunk_format.is_shuffled else element_bytes).ravel()
        start = tuple(outer.start + inner.start for outer, inner in zip(block, part, strict=True))
        chunks[start] = zlib.compress(data.data, chunk_format.deflate_level)
    return chunks
