"""A rank's list of boxes, prepared once for many puts and gets."""

from __future__ import annotations

from collections.abc import Sequence

from numpy.typing import ArrayLike

from epochstore import _native
from epochstore._arguments import check_shape
from epochstore._indexing import build_boxes, count_box_elements
from epochstore._process import Handle
from epochstore._types import VariableProperties
from epochstore.errors import InvalidArgumentError


class Decomposition(Handle[_native.Decomposition]):
    """An index for all variables of `shape`, in any checkpoint. See `VariableWriter.put_many` for the other arguments.

    It selects a 1-D array of `size` elements: the concatenation of the boxes' row-major elements.
    """

    shape: tuple[int, ...]
    size: int

    def __init__(self, shape: int | Sequence[int], starts: ArrayLike, counts: ArrayLike = 1) -> None:
        self.shape = check_shape(shape)
        self._boxes = build_boxes(starts, counts, self.shape)
        self._get_native()
        self.size = count_box_elements(self._boxes)

    def __repr__(self) -> str:
        return f"<epochstore.Decomposition shape={self.shape} size={self.size}>"

    def _attach_native(self) -> _native.Decomposition:
        return _native.Decomposition(self.shape, self._boxes)

    def _check_variable(self, variable: VariableProperties) -> None:
        if variable.shape != self.shape:
            raise InvalidArgumentError(
                f"variable {variable.name!r} has shape {variable.shape}, but the decomposition is for {self.shape}"
            )
