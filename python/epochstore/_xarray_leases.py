"""Keeps the checkpoints of a dataset, and of its unpickled copies, from retention."""

from __future__ import annotations

import contextlib
import threading
import uuid
import warnings
import weakref
from typing import Any, Self

from epochstore._arguments import check_step
from epochstore._xarray_run import map_concurrently
from epochstore.errors import EpochReclaimedError, Error, NoSpaceError, NotFoundError
from epochstore.reader import Checkpoint
from epochstore.run import Run

# A container has room for about 1,200 leases. A dataset with more checkpoints than this holds the two of a range.
LEASE_COUNT_MAX = 4
# A loaded dataset can be unpickled while the pool is down. After this timeout, the request continues in the background.
_UNPICKLING_TIMEOUT_SECONDS = 5.0

# A dataset and its close function can be pickled separately, and must then still share one lease.
_leases_of_copies: weakref.WeakValueDictionary[uuid.UUID, Checkpoint] = weakref.WeakValueDictionary()
# By `id`, the unpickled copies. The last open one of a dataset releases their lease.
_copies: weakref.WeakValueDictionary[int, DatasetLeases] = weakref.WeakValueDictionary()


def open_steps(run: Run, steps: list[int], *, may_skip_deleted: bool) -> list[Checkpoint]:
    """Open the latest checkpoint of each step. Raise `NoSpaceError` if one would have no lease."""
    range_lease, leased_epochs = _acquire_range_lease(run, steps) if len(steps) > LEASE_COUNT_MAX else (None, range(0))

    def open_step(step: int) -> Checkpoint | None:
        try:
            checkpoint = run._open_checkpoint_silently(step)
        except NotFoundError:
            if may_skip_deleted:
                return None
            raise
        if checkpoint.epoch in leased_epochs:
            checkpoint.close()
            checkpoint._shared_lease = range_lease
        elif checkpoint._get_native().get_lease_warning():
            with checkpoint:
                return checkpoint.protect()
        return checkpoint

    return [checkpoint for checkpoint in map_concurrently(open_step, steps) if checkpoint is not None]


def _acquire_range_lease(run: Run, steps: list[int]) -> tuple[Checkpoint | None, range]:
    """Return a handle that protects the latest checkpoints of `steps`, and the epochs that it protects."""
    selected_steps, previous_infos = set(map(check_step, steps)), None
    while True:
        latest = {info.step: info for info in run.list_checkpoints() if info.is_complete}
        infos = sorted((info.epoch or 0, info.id) for step, info in latest.items() if step in selected_steps)
        if not infos or infos == previous_infos:
            return None, range(0)
        previous_infos, (first_epoch, _), (last_epoch, last_id) = infos, infos[0], infos[-1]
        # Retention can delete either end after the listing.
        with (
            contextlib.suppress(NotFoundError, EpochReclaimedError),
            run._open_checkpoint_silently(None, id=last_id) as newest,
        ):
            return _protect_range(newest, first_epoch), range(first_epoch, last_epoch + 1)


def _protect_range(newest: Checkpoint, first_epoch: int) -> Checkpoint:
    return Checkpoint(newest.pool, newest._get_native().protect_range(first_epoch))


def _protect_checkpoints(checkpoints: list[Checkpoint]) -> Checkpoint:
    """Return one handle that protects those of `checkpoints` that are still readable."""
    *older_checkpoints, newest = sorted(checkpoints, key=lambda checkpoint: checkpoint.epoch)
    for oldest in older_checkpoints:
        with contextlib.suppress(EpochReclaimedError):
            return _protect_range(newest, oldest.epoch)
    return newest.protect()


class DatasetLeases:
    """Closes `checkpoints` with the last of the groups at `open_paths`.

    An unpickled copy acquires a lease of its own, because it may outlive the original.
    Dask's read tasks contain no copy.
    """

    def __init__(self, checkpoints: list[Checkpoint], open_paths: set[str]) -> None:
        self._checkpoints = checkpoints
        self._open_paths = open_paths
        self._id = uuid.uuid4()

    def release_group(self, path: str) -> None:
        self._open_paths.discard(path)
        if not self._open_paths:
            map_concurrently(Checkpoint.close, self._checkpoints)
            for lease in {checkpoint._shared_lease for checkpoint in self._checkpoints}:
                if lease is not None:
                    if _leases_of_copies.get(self._id) is lease:
                        if self._has_open_copy():
                            continue
                        _leases_of_copies.pop(self._id, None)
                    lease.close()
            # A lease that remains ends when the open copies are collected.
            for checkpoint in self._checkpoints:
                checkpoint._shared_lease = None

    def _has_open_copy(self) -> bool:
        copies = (reference() for reference in _copies.valuerefs())
        return any(copy is not None and copy._id == self._id and copy._open_paths for copy in copies)

    def __deepcopy__(self, memo: object) -> Self:
        return self

    def __setstate__(self, state: dict[str, Any]) -> None:
        vars(self).update(state)
        if self._open_paths:
            _copies[id(self)] = self
            thread = threading.Thread(target=self._protect_copy, daemon=True)
            thread.start()
            thread.join(_UNPICKLING_TIMEOUT_SECONDS)

    def _protect_copy(self) -> None:
        # A read reports a deleted checkpoint or an unreachable pool.
        with contextlib.suppress(Error, OSError):
            lease = _leases_of_copies.get(self._id)
            # A forked child does not hold its parent's lease.
            if lease is None or lease._find_native() is None:
                try:
                    lease = _protect_checkpoints(self._checkpoints)
                except NoSpaceError as error:
                    message = f"an unpickled dataset has no lease, so only its original protects it: {error}"
                    warnings.warn(message, RuntimeWarning, stacklevel=1)
                    return
            if self._open_paths:
                _leases_of_copies[self._id] = lease
                for checkpoint in self._checkpoints:
                    checkpoint._shared_lease = lease


class VariableLeases:
    """The variables' reference to a dataset's leases, since a selection such as `dataset[names]` has no close function.

    An unpickled selection keeps its lease until it is collected. Beside a close function the reference is weak, so
    that `open_mfdataset`, which keeps the variables and another copy of that function, can release the lease.
    """

    def __init__(self, leases: DatasetLeases | None) -> None:
        self._leases = leases
        self._reference = None if leases is None else weakref.ref(leases)

    def weaken_reference(self) -> None:
        self._leases = None

    def __reduce__(self) -> tuple[Any, ...]:
        return VariableLeases, (self._reference and self._reference(),)

    def __deepcopy__(self, memo: object) -> Self:
        return self


class GroupCloser:
    """The close function of the group at `path`."""

    def __init__(self, leases: DatasetLeases, path: str, variable_leases: VariableLeases) -> None:
        self._leases = leases
        self._path = path
        self._variable_leases = variable_leases

    def __call__(self) -> None:
        self._leases.release_group(self._path)

    def __setstate__(self, state: dict[str, Any]) -> None:
        vars(self).update(state)
        self._variable_leases.weaken_reference()
