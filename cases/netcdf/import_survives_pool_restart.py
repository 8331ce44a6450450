"""A NetCDF import whose worker copies several batches must commit after a restart of the whole pool before those batches.

Promises: CK1, CK9. Kind: a restart of all servers. The control has no restart.
"""

import h5py

from epochstore import netcdf
from support import IS_CONTROL, assert_success, assert_true, make_values, run_case

BATCH_BYTES = 4096


def check_behaviour(pool):
    values, import_batches = make_values(1, 4 * BATCH_BYTES), netcdf._import_batches

    def restart_and_import_batches(path, checkpoint, batches, workers):
        assert_true(len(batches) > len(workers), f"the file has only {len(batches)} batches")
        if not IS_CONTROL:
            pool.stop_servers()
            pool.start_servers()
        import_batches(path, checkpoint, batches, workers)

    with h5py.File("input.h5", "w") as file:
        file["field"] = values
    netcdf.BLOCK_BYTES_MAX, netcdf._import_batches = BATCH_BYTES, restart_and_import_batches
    run = pool.open_run()
    with assert_success("the import"):
        netcdf.import_netcdf("input.h5", run, worker_count=2)
    assert_true((run.open_checkpoint()["field"][:] == values).all(), "the imported values differ")
    return "the import has committed"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=5)
