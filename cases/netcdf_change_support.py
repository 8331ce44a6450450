"""Changes a NetCDF file between an import's reads of its two variables, and undoes the change afterwards."""

import collections
from unittest import mock

import netCDF4

import epochstore
from epochstore import netcdf
from support import IS_CONTROL, assert_true


def create_file(path):
    with netCDF4.Dataset(path, "w", format="NETCDF3_CLASSIC") as file:
        for name, value in (("first", 1), ("second", 0)):
            file.createVariable(name, "i4")[...] = value


def exchange_values(contents):
    """The values are the file's last 8 bytes."""
    contents[-8:] = contents[-4:] + contents[-8:-4]


def check_import(pool, path, change_file):
    def import_with_changes(source, checkpoint, batches, workers):
        for block in batches.pop():
            import_batches(source, checkpoint, collections.deque([[block]]), workers)
            if not IS_CONTROL:
                change_file()

    # `_import_batches` ends a worker after its last batch, so each call needs another.
    def import_batches(source, checkpoint, batches, _):
        with netcdf.Worker() as worker:
            original(source, checkpoint, batches, [worker])

    run, original = pool.open_run(), netcdf._import_batches
    try:
        with mock.patch.object(netcdf, "_import_batches", import_with_changes):
            netcdf.import_netcdf(path, run, worker_count=1)
    except epochstore.InvalidArgumentError as error:
        assert_true(not IS_CONTROL and "changed during the import" in str(error), f"the import failed: {error}")
        return "the import is refused"
    values = [int(run.open_checkpoint()[name][()]) for name in ("first", "second")]
    assert_true(sum(values) == 1, f"the import has committed {values}, a mix of states")
    return "the import has one state"
