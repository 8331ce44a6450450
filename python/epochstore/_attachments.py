"""The checkpoints that this process has used through pickled copies. They set the position of a new job."""

from __future__ import annotations

import dataclasses
import os

from epochstore import _native

# The id, step and epoch of a checkpoint.
Identity = tuple[int, int, int]


@dataclasses.dataclass
class Attachment:
    """The last time that a copy of a checkpoint was attached."""

    handle: bytes
    # The last attempt of the checkpoint's run that this process has begun since.
    attempt_id: int | None = None
    # Whether the commit of such an attempt has started.
    has_started_commit: bool = False
    # Whether such an attempt has committed.
    is_continued: bool = False


# `None` for a checkpoint that this process has opened first.
_attachments: dict[Identity, Attachment | None] = {}


def record_open(identity: Identity) -> None:
    """Make later copies of a checkpoint leave the position as it is."""
    _attachments.setdefault(identity, None)


def record_attachment(identity: Identity, handle: bytes) -> None:
    """Record the first use of a copy."""
    attachment = Attachment(handle)
    if _attachments.setdefault(identity, attachment) is not None:
        _attachments[identity] = attachment


def record_read(identity: Identity) -> None:
    """Record a read through an attached copy. After the start of a commit, that is a new use."""
    if (attachment := _attachments.get(identity)) is not None and attachment.has_started_commit:
        _attachments[identity] = Attachment(attachment.handle)


def record_commit_start(attempt_id: int) -> None:
    """Make later reads count as uses after the attempt."""
    for attachment in _list_attachments():
        if attachment.attempt_id == attempt_id:
            attachment.has_started_commit = True


def record_commit(attempt_id: int) -> None:
    """Let later attachments replace those from before the attempt."""
    for attachment in _list_attachments():
        if attachment.attempt_id == attempt_id:
            attachment.is_continued = True


def apply_attachments(run: _native.Container) -> list[Attachment]:
    """Give a job without a position that of the attachments of its run, and return those."""
    if not (attachments := _list_attachments()):
        return []
    indexes = run.record_attached_readers([(attachment.handle, attachment.is_continued) for attachment in attachments])
    return [attachments[index] for index in indexes]


def _forget_opens() -> None:
    """Let a forked child count its use of its parent's checkpoints, which its own jobs have not opened."""
    for identity, attachment in list(_attachments.items()):
        if attachment is None:
            del _attachments[identity]


os.register_at_fork(after_in_child=_forget_opens)


def _list_attachments() -> list[Attachment]:
    return [attachment for attachment in list(_attachments.values()) if attachment is not None]
