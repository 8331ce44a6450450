"""A lazy xarray backend for a checkpoint, a whole run, or a URL `epochstore://CONTAINER?pool=FILE&step=N`."""

from __future__ import annotations

import os
import urllib.parse
from collections.abc import Iterable
from typing import Any, TypeAlias

import numpy as np
import xarray
from xarray.backends import BackendEntrypoint

from epochstore._arguments import check_step
from epochstore._xarray_checkpoint import DecodedGroup, decode_groups
from epochstore._xarray_dask import RunVariable
from epochstore._xarray_leases import DatasetLeases, GroupCloser, VariableLeases, open_steps
from epochstore._xarray_run import find_partly_concatenated_dimensions, map_concurrently, stack_groups
from epochstore.errors import InvalidArgumentError, NotFoundError
from epochstore.pool import connect
from epochstore.reader import Checkpoint
from epochstore.run import Run

_URL_PREFIX = "epochstore:"

StepSelector: TypeAlias = int | slice | Iterable[int] | None


class EpochstoreBackend(BackendEntrypoint):
    """Opens checkpoints, and keeps them from retention until the dataset is closed or collected.

    A `Run`, or its URL, has the leading dimension `step`. `step` selects a list of steps, a slice that includes both
    bounds, or one checkpoint without that dimension. `pool` is the pool file of a URL. Other options are as in xarray.
    """

    description = "Open a checkpoint or a whole run of epochstore"
    supports_groups = True
    open_dataset_parameters = (
        "filename_or_obj",
        "drop_variables",
        "mask_and_scale",
        "decode_times",
        "decode_timedelta",
        "decode_coords",
        "concat_characters",
        "use_cftime",
        "group",
        "pool",
        "step",
    )

    def guess_can_open(self, filename_or_obj: object) -> bool:
        return isinstance(filename_or_obj, Checkpoint | Run) or _is_url(filename_or_obj)

    def open_dataset(self, filename_or_obj: object, **options: Any) -> xarray.Dataset:
        (dataset,) = _open_groups(filename_or_obj, is_recursive=False, **options).values()
        return dataset

    def open_groups_as_dict(self, filename_or_obj: object, **options: Any) -> dict[str, xarray.Dataset]:
        return _open_groups(filename_or_obj, is_recursive=True, **options)

    def open_datatree(self, filename_or_obj: object, **options: Any) -> xarray.DataTree:
        datasets = self.open_groups_as_dict(filename_or_obj, **options)
        tree = xarray.DataTree.from_dict(datasets)
        for path, dataset in datasets.items():
            tree[path].set_close(dataset.close)
        return tree


def _is_url(source: object) -> bool:
    return isinstance(source, str) and source.startswith(_URL_PREFIX)


def _resolve_url(url: str, pool: str | os.PathLike[str] | None, step: StepSelector) -> tuple[Run, StepSelector]:
    container_name, _, query = url.removeprefix(_URL_PREFIX).partition("?")
    parameters = dict(urllib.parse.parse_qsl(query.replace("+", "%2B"), keep_blank_values=True))
    try:
        step = int(parameters.pop("step")) if step is None and "step" in parameters else step
    except ValueError as error:
        raise InvalidArgumentError(f"the step in URL {url!r} is not an integer") from error
    pool = parameters.pop("pool", None) if pool is None else pool
    if parameters:
        raise InvalidArgumentError(f"URL {url!r} has the unknown or repeated parameters {list(parameters)}")
    return connect(pool).container(urllib.parse.unquote(container_name.strip("/"))), step


def _open_checkpoints(run: Run, selector: slice | Iterable[int] | None) -> list[Checkpoint]:
    """Open the latest checkpoint of each selected step."""

    def list_steps(bounds: slice) -> list[int]:
        steps = sorted({info.step for info in run.list_checkpoints() if info.is_complete})
        steps = [step for step in steps if bounds.start is None or step >= bounds.start]
        return [step for step in steps if bounds.stop is None or step <= bounds.stop][:: bounds.step]

    checkpoints: list[Checkpoint] = []
    if isinstance(selector, Iterable):
        checkpoints = open_steps(run, list(selector), may_skip_deleted=False)
    else:
        # The retention of a running job can delete any listed checkpoint before it is opened.
        previous_steps = None
        while not checkpoints and (steps := list_steps(selector or slice(None))) != previous_steps:
            previous_steps = steps
            checkpoints = open_steps(run, steps, may_skip_deleted=True)
    if not checkpoints:
        raise NotFoundError(f"run {run.name!r} has no complete checkpoint for step={selector!r}")
    return checkpoints


def _open_groups(
    source: object,
    *,
    is_recursive: bool,
    group: str | None = None,
    pool: str | os.PathLike[str] | None = None,
    step: StepSelector = None,
    **options: Any,
) -> dict[str, xarray.Dataset]:
    if _is_url(source):
        (source, step), pool = _resolve_url(str(source), pool, step), None
    if getattr(step, "ndim", None) == 0:
        # An array without dimensions is an `Iterable` whose iteration raises.
        step = check_step(np.asarray(step).item())
    is_stacked = False
    if isinstance(source, Checkpoint) and step is None and pool is None:
        checkpoints = [source.protect()]
    elif not isinstance(source, Run) or pool is not None:
        raise InvalidArgumentError(
            f"engine='epochstore' cannot open {source!r} with pool={pool!r} and step={step!r}; "
            "pass run.open_checkpoint(), a Run, or a URL epochstore://CONTAINER?pool=FILE"
        )
    elif step is None or isinstance(step, slice | Iterable):
        checkpoints, is_stacked = _open_checkpoints(source, step), True
    else:
        checkpoints = open_steps(source, [step], may_skip_deleted=False)

    root_path = (group or "").strip("/")
    decoded = map_concurrently(lambda opened: decode_groups(opened, root_path, is_recursive, options), checkpoints)
    if dimensions := find_partly_concatenated_dimensions(decoded):
        decoded = map_concurrently(
            lambda opened: decode_groups(opened, root_path, is_recursive, options, dimensions), checkpoints
        )
    paths = dict.fromkeys(path for groups in reversed(decoded) for path in groups)
    leases = DatasetLeases(checkpoints, set(paths))
    if not paths:
        leases.release_group(root_path)
        raise NotFoundError(f"{source!r} has no group {group!r}")
    datasets, variable_leases = {}, VariableLeases(leases)
    for path in paths:
        if is_stacked:
            parts = stack_groups([opened.step for opened in checkpoints], [groups.get(path) for groups in decoded])
        else:
            parts = decoded[0][path]
            parts.encoding.update(step=checkpoints[0].step, id=checkpoints[0].id, epoch=checkpoints[0].epoch)
        dataset = _build_dataset(parts, variable_leases)
        dataset.set_close(GroupCloser(leases, path, variable_leases))
        datasets[(path.removeprefix(root_path).lstrip("/") or ".") if group else f"/{path}"] = dataset
    return datasets


def _build_dataset(group: DecodedGroup, leases: VariableLeases) -> xarray.Dataset:
    variables = {
        name: RunVariable(variable.dims, variable._data, variable.attrs, variable.encoding)
        for name, variable in group.variables.items()
    }
    for variable in variables.values():
        variable.leases = leases
    coordinates = {name: variables.pop(name) for name in group.variables if name in group.coordinate_names}
    dataset = xarray.Dataset(variables, coordinates, group.attributes)
    # The constructor converts coordinates to plain variables, whose Dask tasks would not have unique names.
    dataset._variables.update(
        {name: variable for name, variable in coordinates.items() if name not in dataset.xindexes}
    )
    dataset.encoding = group.encoding
    return dataset
