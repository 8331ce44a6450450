"""The exceptions, classified by what the caller can do next.

None that reports lost or unavailable data is a `KeyError` or an `OSError`, which libraries take for a missing item.
"""


class Error(Exception):
    """The base class of every exception that epochstore raises."""

    def __str__(self) -> str:
        # KeyError would quote the message.
        return Exception.__str__(self)


class InvalidArgumentError(Error, ValueError):
    """The call is wrong, and nothing was changed."""


class InvalidIndexError(InvalidArgumentError, IndexError):
    """An index is out of bounds, or has a type that cannot select elements."""


class NotFoundError(Error, KeyError):
    """A pool file, container, checkpoint, variable, array or snapshot does not exist."""


class AlreadyExistsError(Error, ValueError):
    """The name is taken, or a definition or attribute differs from the existing one."""


class PermissionDeniedError(Error):
    """The credential is wrong, expired, revoked or insufficient."""


class NoSpaceError(Error):
    """Nothing was written. Delete data, or extend the pool or the quota that the message names, then retry."""


class UnavailableError(Error):
    """The pool cannot serve the request now, and nothing was changed. Retry later."""


class DataUnreadableError(Error):
    """More fragments are lost or corrupt than the redundancy allows. The message names the servers."""


class OutcomeUnknownError(Error):
    """The write was applied once or not at all. Read to find out, or repeat it."""


class EpochReclaimedError(Error):
    """No snapshot pins the epoch, and it has left the history window."""


class EpochInFutureError(InvalidArgumentError):
    """No server has issued an epoch this high."""


class ConditionFailedError(Error):
    """A conditional put found another value, or a commit found unflushed puts."""


class CommitPendingError(Error):
    """The commit was still pending at the end of a wait, and continues."""


class FencedError(Error):
    """The attempt has ended, or a newer job has taken over the run. Stop writing."""


class VersionMismatchError(Error):
    """The package and the servers have different wire formats. Install the same release on both."""
