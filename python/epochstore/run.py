"""A container as a series of checkpoints."""

from __future__ import annotations

import os
import warnings
import weakref
from typing import Any

from epochstore import _native
from epochstore._arguments import build_selector, check_integer, check_step
from epochstore._attachments import apply_attachments
from epochstore.container import Container
from epochstore.errors import InvalidArgumentError
from epochstore.reader import Checkpoint
from epochstore.transfer import Part, Transfer, build_options, convert_directory
from epochstore.writer import CheckpointInfo, CheckpointWriter


class Run(Container):
    """The checkpoints of one simulation run.

    A method that takes `step` or `id` acts on the latest complete checkpoint with that step, on the one with that id,
    or by default on the latest complete one. It raises `NotFoundError` if there is none.
    """

    # The job's position when this handle was copied by pickle or fork.
    _copied_position: bytes | None = None

    def begin_checkpoint(
        self,
        step: int,
        *,
        base_step: int | None = None,
        base_id: int | None = None,
        no_base: bool = False,
        writer_count: int | None = None,
        all_ranks_define: bool = False,
    ) -> CheckpointWriter:
        """Begin a checkpoint. Call it in one process, and pickle the result to the others.

        Each `Run` object is one job, and a copy by pickle or fork is a new one at the same position. A job's first
        checkpoint takes the run over: unfinished attempts of earlier jobs are reclaimed, and their writes raise
        `FencedError`.

        Incremental variables continue from the base that `base_step` or `base_id` names, or from none with `no_base`.
        The default is the job's position: the checkpoint that it last opened, committed or began from, and at first the
        one that this process has read through a pickled copy, or else the run's latest. Name the base when going back,
        or after opening several checkpoints.

        With `writer_count`, the commit fails unless that many processes have finished: this one, and each other one
        that has left a `with` block of its copy or called `close`. Without it, an attempt that is pickled, or is open
        during a fork, must write every element of its variables, and every variable of the latest checkpoint.

        With `all_ranks_define`, no define waits for a write. Each process must then define the variables that it opens
        by name, and repeat their `_FillValue`. `EPOCHSTORE_ALL_RANKS_DEFINE=1` also sets it.
        """
        step = check_step(step)
        if writer_count is not None:
            writer_count = check_integer("writer_count", writer_count, 1, 2**32 - 1)
        if no_base and (base_step is not None or base_id is not None):
            raise InvalidArgumentError(f"no_base=True excludes {base_step=} and {base_id=}")
        base = None if no_base else build_selector(base_step, base_id)
        attachments = apply_attachments(self._get_native())
        native = self._get_native().begin_checkpoint(step, base, bool(all_ranks_define))
        for attachment in attachments:
            attachment.attempt_id = native.get_id()
        if writer_count is not None:
            native.set_writer_count(writer_count)
        return CheckpointWriter(self.pool, step, native)

    def open_checkpoint(self, step: int | None = None, *, id: int | None = None) -> Checkpoint:
        """Open a complete checkpoint, and keep it from retention until it is closed.

        If the pool service has no room for its lease, this emits a `RuntimeWarning`, and asks again every minute.
        """
        checkpoint = self._open_checkpoint_silently(step, id=id)
        if message := checkpoint._get_native().get_lease_warning():
            warnings.warn(message, RuntimeWarning, stacklevel=2)
        return checkpoint

    def list_checkpoints(self) -> list[CheckpointInfo]:
        """List the complete checkpoints and the incomplete attempts, in the order in which they began."""
        return [CheckpointInfo(*fields) for fields in self._get_native().list_checkpoints()]

    def delete_checkpoint(self, step: int | None = None, *, id: int | None = None) -> None:
        """Delete a checkpoint that is not pinned, or an incomplete attempt by its `id`. Open readers keep working."""
        self._get_native().delete_checkpoint(build_selector(step, id))

    def pin_checkpoint(self, step: int | None = None, *, id: int | None = None) -> None:
        """Exempt a checkpoint from retention."""
        self._get_native().set_pinned(build_selector(step, id), True)

    def unpin_checkpoint(self, step: int | None = None, *, id: int | None = None) -> None:
        """End the exemption of `pin_checkpoint`."""
        self._get_native().set_pinned(build_selector(step, id), False)

    def export_checkpoint(
        self,
        directory: str | os.PathLike[str],
        step: int | None = None,
        *,
        id: int | None = None,
        part: Part | None = None,
        show_progress: bool = False,
    ) -> Transfer:
        """Write a checkpoint to the archive `directory`. A repetition resumes.

        `part=(index, count)` needs `step` or `id`. Parts run in any order, and the last completes the archive.
        """
        selector, options = build_selector(step, id), build_options(part, show_progress)
        return Transfer(*_native.export_checkpoint(self._get_native(), selector, convert_directory(directory), options))

    def import_checkpoint(
        self,
        directory: str | os.PathLike[str],
        *,
        part: Part | None = None,
        take_over: bool = False,
        show_progress: bool = False,
    ) -> Transfer:
        """Add the checkpoint in the archive `directory` to this run. A repetition resumes.

        If a job has written to the run, this raises `ConditionFailedError`, unless `take_over` lets it fence that.
        """
        options = build_options(part, show_progress, take_over)
        return Transfer(*_native.import_checkpoint(self._get_native(), convert_directory(directory), options))

    def copy_checkpoint(
        self,
        destination: Run,
        step: int | None = None,
        *,
        id: int | None = None,
        part: Part | None = None,
        take_over: bool = False,
        show_progress: bool = False,
    ) -> Transfer:
        """Export a checkpoint and import it into `destination`, a run of any pool, without an archive."""
        if not isinstance(destination, Run):
            raise InvalidArgumentError(f"{destination=} is not a Run; open one with Pool.container")
        selector, options = build_selector(step, id), build_options(part, show_progress, take_over)
        return Transfer(*_native.copy_checkpoint(self._get_native(), selector, destination._get_native(), options))

    def verify_checkpoint(
        self, step: int | None = None, *, id: int | None = None, part: Part | None = None, show_progress: bool = False
    ) -> Transfer:
        """Read every stored byte of a checkpoint. Raise `DataUnreadableError` if any is lost or damaged."""
        selector, options = build_selector(step, id), build_options(part, show_progress)
        return Transfer(*_native.verify_checkpoint(self._get_native(), selector, options))

    @property
    def compression(self) -> str:
        """The container's setting when this handle was opened: `"auto"`, `"none"` or `"max"`."""
        return self._get_native().get_compression()

    def set_retention(self, keep_count: int | None) -> None:
        """Delete a checkpoint once `keep_count` newer ones have at least its step. `None` keeps all.

        Pinned checkpoints and those with open readers are kept.
        """
        checked = None if keep_count is None else check_integer("keep_count", keep_count, 1, 2**32 - 1)
        self._get_native().set_retention(checked)

    def get_retention(self) -> int | None:
        """Return the setting of `set_retention`."""
        return self._get_native().get_retention()

    def __getstate__(self) -> dict[str, Any]:
        self._record_position()
        return super().__getstate__()

    def _open_checkpoint_silently(self, step: int | None, *, id: int | None = None) -> Checkpoint:
        """The caller must check the lease."""
        return Checkpoint(self.pool, self._get_native().open_checkpoint(build_selector(step, id)))

    def _record_position(self) -> None:
        if native := self._find_native():
            self._copied_position = native.export_position()

    def _set_native(self, native: _native.Container) -> None:
        _attached_runs[id(self)] = self
        super()._set_native(native)

    def _attach_native(self) -> _native.Container:
        native = super()._attach_native()
        if self._copied_position is not None:
            native.import_position(self._copied_position)
        return native


# By `id`, because equal runs are separate jobs.
_attached_runs: weakref.WeakValueDictionary[int, Run] = weakref.WeakValueDictionary()


def _record_positions() -> None:
    for reference in _attached_runs.valuerefs():
        if (run := reference()) is not None:
            run._record_position()


os.register_at_fork(before=_record_positions)
