"""A lazy xarray backend: `xarray.open_dataset(run.open_checkpoint(), engine="epochstore")`.

It opens checkpoints, not paths. xarray derives Dask's task names from the arguments of `open_dataset`, and a path with
a step does not identify the data: two different checkpoints would share their tasks, and so their values.
"""

from __future__ import annotations

from collections.abc import Iterable
from typing import Any

import numpy as np
import xarray
from numpy.typing import NDArray
from xarray.backends import BackendArray, BackendEntrypoint
from xarray.core import indexing

from epochstore._groups import MANIFEST_ATTRIBUTE, select_group
from epochstore._types import resolve_dimension_names
from epochstore.errors import InvalidArgumentError
from epochstore.reader import Checkpoint, Variable


class _LazyVariable(BackendArray):
    def __init__(self, variable: Variable) -> None:
        self.shape = variable.shape
        self.dtype = variable.dtype
        self._variable = variable

    def __getitem__(self, key: indexing.ExplicitIndexer) -> Any:
        return indexing.explicit_indexing_adapter(key, self.shape, indexing.IndexingSupport.OUTER_1VECTOR, self._read)

    def _read(self, key: tuple[Any, ...]) -> NDArray[Any]:
        # With integers in the key, NumPy's rules could move the index array's dimension to the front.
        integer_axes = tuple(axis for axis, part in enumerate(key) if isinstance(part, int | np.integer))
        parts = [slice(part, part + 1 or None) if axis in integer_axes else part for axis, part in enumerate(key)]
        return np.asarray(self._variable[(*parts, ...)]).squeeze(integer_axes)


def _wrap_variable(variable: Variable) -> xarray.Variable:
    dims = resolve_dimension_names(variable)
    data = indexing.LazilyIndexedArray(_LazyVariable(variable))
    encoding = {"preferred_chunks": dict(zip(dims, variable.chunks, strict=True))}
    return xarray.Variable(dims, data, variable.attrs, encoding)


class EpochstoreBackend(BackendEntrypoint):
    """Opens a `Checkpoint`, and keeps it from retention until the dataset is closed or collected."""

    description = "Open a checkpoint of an epochstore run"

    def guess_can_open(self, filename_or_obj: object) -> bool:
        return isinstance(filename_or_obj, Checkpoint)

    def open_dataset(
        self,
        filename_or_obj: object,
        *,
        drop_variables: str | Iterable[str] | None = None,
        group: str | None = None,
        mask_and_scale: bool = True,
        decode_times: Any = True,
        decode_timedelta: Any = None,
        decode_coords: Any = True,
        concat_characters: bool = True,
        use_cftime: bool | None = None,
    ) -> xarray.Dataset:
        """`group` selects the names below that path, as `import_netcdf` stores them. The rest is as in xarray."""
        if not isinstance(filename_or_obj, Checkpoint):
            raise InvalidArgumentError(
                f"engine='epochstore' opens a Checkpoint, not {filename_or_obj!r}; "
                "pass epochstore.connect(pool_file).container(name).open_checkpoint()"
            )
        checkpoint = filename_or_obj.protect()
        variables, attributes = {variable.name: variable for variable in checkpoint.list_variables()}, checkpoint.attrs
        if attributes.pop(MANIFEST_ATTRIBUTE, None) or group is not None:
            variables, attributes = select_group(variables, group or ""), select_group(attributes, group or "")
        dropped_names = {drop_variables} if isinstance(drop_variables, str) else set(drop_variables or ())
        wrapped = {name: _wrap_variable(variable) for name, variable in variables.items() if name not in dropped_names}
        decoded, decoded_attributes, coordinate_names = xarray.conventions.decode_cf_variables(
            wrapped,
            attributes,
            mask_and_scale=mask_and_scale,
            decode_times=decode_times,
            decode_timedelta=decode_timedelta,
            decode_coords=decode_coords,
            concat_characters=concat_characters,
            use_cftime=use_cftime,
        )
        dataset = xarray.Dataset(decoded, attrs=decoded_attributes).set_coords(coordinate_names.intersection(decoded))
        dataset.encoding.update(step=checkpoint.step, id=checkpoint.id, epoch=checkpoint.epoch)
        dataset.set_close(checkpoint.close)
        return dataset
