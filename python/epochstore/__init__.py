"""Checkpoints of named variables in an epoch-versioned object store.

    run = epochstore.connect("pool.toml").container("storm", create=True)
    with run.begin_checkpoint(step=100) as checkpoint:
        checkpoint.define("temperature", shape=(64, 128, 128), dtype="f4")[0:8] = block
    run.open_checkpoint()["temperature"][3, ::2]

The modules `files`, `netcdf`, `xarray_backend` and `zarr_store` need optional dependencies and a separate import.
"""

from epochstore import _native
from epochstore.backups import Backup, list_backups, prune_backups, verify_backup
from epochstore.container import (
    ArrayCreated,
    ArrayDeleted,
    Container,
    Difference,
    RegionChanged,
    Snapshot,
    ValueChanged,
)
from epochstore.decomposition import Decomposition
from epochstore.errors import (
    AlreadyExistsError,
    CommitPendingError,
    ConditionFailedError,
    DataUnreadableError,
    EpochInFutureError,
    EpochReclaimedError,
    Error,
    FencedError,
    InvalidArgumentError,
    InvalidIndexError,
    NoSpaceError,
    NotFoundError,
    OutcomeUnknownError,
    PermissionDeniedError,
    UnavailableError,
    VersionMismatchError,
)
from epochstore.objects import ByteArray, Object, Versioned
from epochstore.pool import Pool, connect, set_thread_count
from epochstore.reader import Checkpoint, Coverage, Variable
from epochstore.run import Run
from epochstore.transfer import Transfer, verify_archive
from epochstore.writer import AttributeWriter, CheckpointInfo, CheckpointWriter, PendingCommit, VariableWriter

__version__ = _native.VERSION

__all__ = [
    "AlreadyExistsError",
    "ArrayCreated",
    "ArrayDeleted",
    "AttributeWriter",
    "Backup",
    "ByteArray",
    "Checkpoint",
    "CheckpointInfo",
    "CheckpointWriter",
    "CommitPendingError",
    "ConditionFailedError",
    "Container",
    "Coverage",
    "DataUnreadableError",
    "Decomposition",
    "Difference",
    "EpochInFutureError",
    "EpochReclaimedError",
    "Error",
    "FencedError",
    "InvalidArgumentError",
    "InvalidIndexError",
    "NoSpaceError",
    "NotFoundError",
    "Object",
    "OutcomeUnknownError",
    "PendingCommit",
    "PermissionDeniedError",
    "Pool",
    "RegionChanged",
    "Run",
    "Snapshot",
    "Transfer",
    "UnavailableError",
    "ValueChanged",
    "Variable",
    "VariableWriter",
    "VersionMismatchError",
    "Versioned",
    "connect",
    "list_backups",
    "prune_backups",
    "set_thread_count",
    "verify_archive",
    "verify_backup",
]
