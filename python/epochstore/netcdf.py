"""Imports a NetCDF or HDF5 file as a checkpoint, and exports a checkpoint as a NetCDF file.

Values are copied as stored, in blocks of bounded size. No attribute is interpreted.
"""

from __future__ import annotations

import collections
import contextlib
import functools
import os
import tempfile
import warnings
from collections.abc import Callable, Iterable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor, as_completed
from pathlib import Path
from typing import Any, TypeAlias, TypeVar

import h5py

from epochstore._arguments import check_integer, check_step
from epochstore._cdf5_export import ExportState, SegmentedExport
from epochstore._cdf5_layout import build_layout
from epochstore._cdf5_selection import format_selection
from epochstore._netcdf_classic import DATA_MODELS, open_classic_file
from epochstore._netcdf_encoding import encode_arrays, legalize_names, restore_complex_types
from epochstore._netcdf_hdf5 import open_hdf5_file
from epochstore._netcdf_library import append_attribute
from epochstore._netcdf_manifest import BlockReaders, CheckpointPlan, build_tree, plan_checkpoint, select_variables
from epochstore._netcdf_output import write_file
from epochstore._netcdf_record import (
    RECORD_ATTRIBUTE,
    STEP_ATTRIBUTE,
    apply_record,
    build_record,
    map_file_names,
    set_step_attribute,
)
from epochstore._netcdf_tree import (
    NETCDF_TYPE_CODES,
    Block,
    FileVersion,
    Tree,
    estimate_bytes,
    get_block_shape,
    get_type_code,
    iter_blocks,
    read_descriptor_version,
)
from epochstore._netcdf_worker import Worker, translate_errors
from epochstore._output_files import check_output_path, publish_file
from epochstore.errors import InvalidArgumentError, NoSpaceError
from epochstore.reader import Checkpoint, Variable
from epochstore.run import Run
from epochstore.transfer import Part, check_part
from epochstore.writer import CheckpointInfo, CheckpointWriter

__all__ = ["ExportState", "export_cdf5", "export_netcdf", "import_netcdf"]

BLOCK_BYTES_MAX = 32 << 20
_DEFAULT_WORKER_COUNT_MAX = 8

ResultT = TypeVar("ResultT")

_Batch: TypeAlias = list[tuple[str, Block]]
"""Blocks, each with the name of its variable."""


def import_netcdf(
    path: str | os.PathLike[str],
    run: Run,
    step: int | None = None,
    *,
    worker_count: int | None = None,
    take_over: bool = False,
) -> CheckpointInfo:
    """Write the whole file as a checkpoint of `run`, or commit nothing and raise an error that names the cause.

    `step` defaults to the step that the file was exported from, or else 0. Up to `worker_count` processes copy the
    values, by default one per core and at most 8. If another job has written to the run and may still be running,
    this raises `ConditionFailedError`, unless `take_over` permits fencing that job.
    """
    path, worker_count = os.path.realpath(path), _resolve_worker_count(worker_count)
    # Each worker reads the file's structure, so those that its length justifies do that at the same time.
    early_worker_count = min(worker_count, max(1, os.path.getsize(path) // BLOCK_BYTES_MAX))
    with contextlib.ExitStack() as stack:
        workers = [stack.enter_context(Worker()) for _ in range(early_worker_count)]
        file_version = _read_file_version(path)
        stack.enter_context(translate_errors(f"cannot import {path}"))
        plans = _map_workers(lambda worker: worker.call_function(_plan_import, path), workers)
        plan, linked_versions = plans[0]
        if any(versions != linked_versions for _, versions in plans):
            raise InvalidArgumentError("a linked file changed during the import")
        step = check_step(plan.step if step is None else step)
        batches = collections.deque(_iter_batches(plan))
        worker_count = min(worker_count, len(batches))
        native = run._get_native().begin_import(step, take_over)
        native.set_writer_count(1 + worker_count)
        with CheckpointWriter(run.pool, step, native) as checkpoint:
            checkpoint.attrs.update(plan.attrs)
            for name, variable in plan.variables.items():
                with translate_errors(f"variable {name!r}"):
                    checkpoint.define(
                        name,
                        variable.shape,
                        variable.dtype,
                        dims=variable.dims,
                        fill_value=variable.fill_value,
                        attrs=variable.attrs,
                        incremental=variable.is_incremental,
                    )
            checkpoint.flush()
            if batches:
                workers += [stack.enter_context(Worker()) for _ in range(worker_count - len(workers))]
                _import_batches(path, checkpoint, batches, workers[:worker_count])
            if _read_file_version(path) != file_version:
                raise InvalidArgumentError("the file changed during the import")
            for linked_path, version in linked_versions.items():
                if _read_file_version(linked_path) != version:
                    raise InvalidArgumentError(f"the linked file {linked_path} changed during the import")
            return checkpoint.commit()


def export_netcdf(
    checkpoint: Checkpoint,
    path: str | os.PathLike[str],
    *,
    variables: Iterable[str] | None = None,
    overwrite: bool = False,
    worker_count: int | None = None,
) -> None:
    """Write the checkpoint as a file, which appears at `path` only when it is complete and durable.

    `variables` names those to write, by default all. `worker_count` threads read from the pool and compress, by default
    one per core and at most 8.
    """
    output_path, names, worker_count = (
        Path(path).absolute(),
        _check_names(variables),
        _resolve_worker_count(worker_count),
    )
    check_output_path(output_path, overwrite)
    with (
        _protect_source(checkpoint) as protected,
        tempfile.TemporaryDirectory(prefix=".epochstore-export-", dir=output_path.parent) as directory,
        Worker(directory) as worker,
    ):
        partial_path = os.path.join(directory, "partial.nc")
        with translate_errors(f"cannot export to {output_path}"):
            worker.call_function(_export_checkpoint, protected, names, partial_path, worker_count, BLOCK_BYTES_MAX)
        publish_file(partial_path, output_path, overwrite)


def export_cdf5(
    checkpoint: Checkpoint,
    path: str | os.PathLike[str],
    *,
    variables: Iterable[str] | None = None,
    part: Part | None = None,
    overwrite: bool = False,
    worker_count: int | None = None,
) -> ExportState:
    """Like `export_netcdf`, in the CDF-5 format, which has no strings or groups. A repetition resumes.

    `part=(index, count)` writes one share of the file. Parts run in any order or at once, and the last completes it.
    """
    part, names, worker_count = check_part(part), _check_names(variables), _resolve_worker_count(worker_count)
    with _protect_source(checkpoint) as protected:
        selection, output_path = select_variables(protected, names), Path(path).absolute()

        def plan_export(source: str) -> SegmentedExport:
            return SegmentedExport(protected, build_layout(*selection, protected.step, source), output_path, overwrite)

        digest = protected._get_native().compute_source_digest().hex()
        export = plan_export(f"{digest} {format_selection(protected, selection[0])}")
        # The header of release 0.6 has only the digest.
        if export.has_output() and not export.is_started() and (earlier := plan_export(digest)).is_started():
            export = earlier
        return export.run_part(part, worker_count)


def _protect_source(checkpoint: Checkpoint) -> contextlib.AbstractContextManager[Checkpoint]:
    """Other readers' leases must not prevent an export, so without room for another it relies on the caller's."""
    try:
        return checkpoint.protect()
    except NoSpaceError as error:
        warnings.warn(f"the export of {checkpoint!r} has no lease of its own: {error}", RuntimeWarning, stacklevel=3)
        return contextlib.nullcontext(checkpoint)


def _check_names(variables: Iterable[str] | None) -> list[str] | None:
    if isinstance(variables, str | bytes):
        raise InvalidArgumentError(f"{variables=} is not a list of names")
    return None if variables is None else [*variables]


def _resolve_worker_count(worker_count: int | None) -> int:
    if worker_count is None:
        return min(len(os.sched_getaffinity(0)), _DEFAULT_WORKER_COUNT_MAX)
    return check_integer("worker_count", worker_count, 1)


def _read_file_version(path: str) -> FileVersion:
    with open(path, "rb") as file:
        return read_descriptor_version(file.fileno())


def _iter_batches(plan: CheckpointPlan) -> Iterator[_Batch]:
    batch: _Batch = []
    batch_bytes = 0
    for name, variable in plan.variables.items():
        for block in iter_blocks(variable.shape, variable.dtype, variable.file_chunks, BLOCK_BYTES_MAX):
            batch.append((name, block))
            batch_bytes += estimate_bytes(get_block_shape(block), variable.dtype)
            if batch_bytes >= BLOCK_BYTES_MAX:
                yield batch
                batch, batch_bytes = [], 0
    if batch:
        yield batch


def _import_batches(
    path: str, checkpoint: CheckpointWriter, batches: collections.deque[_Batch], workers: list[Worker]
) -> None:
    def dispatch_batches(worker: Worker) -> None:
        batch = first_batches[worker]
        worker.call_function(_enter_worker_block, checkpoint)
        while True:
            worker.call_function(_import_batch, path, checkpoint, batch)
            try:
                batch = batches.popleft()
            except IndexError:
                break
        worker.call_function(_exit_worker_block)
        worker.kill_process()

    first_batches = {worker: batches.popleft() for worker in workers}
    _map_workers(dispatch_batches, workers)


def _map_workers(function: Callable[[Worker], ResultT], workers: list[Worker]) -> list[ResultT]:
    """Call `function` for all `workers` at once. A failure or an interrupt ends them all."""
    with ThreadPoolExecutor(len(workers)) as threads:
        try:
            return [future.result() for future in as_completed([threads.submit(function, item) for item in workers])]
        except BaseException:
            for worker in workers:
                worker.kill_process()
            raise


# The functions below run in worker processes.

# Holds one `with` block around all batches, so that the commit counts the worker as finished only after the last.
_worker_block = contextlib.ExitStack()


def _plan_tree(tree: Tree) -> tuple[CheckpointPlan, BlockReaders]:
    attributes = tree.groups[""].attributes
    step, record = attributes.pop(STEP_ATTRIBUTE, b"0"), attributes.pop(RECORD_ATTRIBUTE, None)
    plan, readers = plan_checkpoint(tree)
    with translate_errors(f"attribute {STEP_ATTRIBUTE!r}"):
        plan.step = int(step if isinstance(step, bytes) else str(step[0]))
    with translate_errors(f"attribute {RECORD_ATTRIBUTE!r}"):
        return apply_record(record, plan, readers) if isinstance(record, bytes) else (plan, readers)


@functools.cache
def _open_source(path: str) -> tuple[CheckpointPlan, BlockReaders, dict[str, FileVersion]]:
    with open(path, "rb") as file:
        signature = file.read(4)
    if signature not in DATA_MODELS and not h5py.is_hdf5(path):
        raise InvalidArgumentError(f"the file is neither NetCDF nor HDF5: it starts with {signature!r}")
    tree = open_classic_file(path) if signature in DATA_MODELS else open_hdf5_file(h5py.File(path, "r"))
    return *_plan_tree(tree), tree.file_versions


def _plan_import(path: str) -> tuple[CheckpointPlan, dict[str, FileVersion]]:
    plan, _, file_versions = _open_source(path)
    return plan, file_versions


def _enter_worker_block(checkpoint: CheckpointWriter) -> None:
    _worker_block.enter_context(checkpoint)


def _exit_worker_block() -> None:
    _worker_block.close()


def _import_batch(path: str, checkpoint: CheckpointWriter, batch: _Batch) -> None:
    _, readers, _ = _open_source(path)
    with checkpoint:
        for name, block in batch:
            with translate_errors(f"variable {name!r}"):
                checkpoint[name].put(block, readers[name](block), zero_copy=True)


def _export_checkpoint(
    checkpoint: Checkpoint, names: list[str] | None, path: str, thread_count: int, block_bytes_max: int
) -> None:
    variables, attributes = select_variables(checkpoint, names)
    tree = build_tree(variables, attributes)
    restore_complex_types(tree)
    encode_arrays(tree, "bfcSU")
    legalize_names(tree)
    if tree.data_model not in (None, "NETCDF4") and not _fits_data_model(tree, variables, attributes):
        tree.data_model = "NETCDF4"
        legalize_names(tree)
    set_step_attribute(tree, checkpoint.step)
    write_file(path, tree, thread_count, block_bytes_max)
    if tree.is_classic():
        return
    with h5py.File(path, "r") as file:
        file_tree = open_hdf5_file(file)
    file_arrays, (plan, _) = dict(file_tree.iter_arrays()), _plan_tree(file_tree)
    if record := build_record(plan, variables, map_file_names(tree, file_arrays), attributes):
        append_attribute(path, RECORD_ATTRIBUTE, record.encode())


def _fits_data_model(tree: Tree, variables: Mapping[str, Variable], attributes: Mapping[str, Any]) -> bool:
    """Return whether a classic data model holds a checkpoint, which may have copied its manifest from an import."""
    type_codes = NETCDF_TYPE_CODES[: NETCDF_TYPE_CODES.index("O" if tree.data_model == "NETCDF3_64BIT_DATA" else "u1")]
    values = [value for group in tree.groups.values() for value in group.attributes.values()]
    values += [value for _, array in tree.iter_arrays() for value in array.attributes.values()]
    if len(tree.groups) > 1 or not all(
        isinstance(value, bytes)
        or (not isinstance(value, list) and value.ndim == 1 and get_type_code(value.dtype) in type_codes)
        for value in values
    ):
        return False
    if not tree.is_classic():
        return True
    # A classic file gets no record.
    file_names = map_file_names(tree, dict(tree.iter_arrays()))
    return build_record(plan_checkpoint(tree)[0], variables, file_names, attributes) is None
