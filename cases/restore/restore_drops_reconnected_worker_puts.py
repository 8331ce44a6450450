"""An attempt must fail if a restore has lost one task of a counted worker, although the worker runs another one afterwards.

The restore replaces the pool file, so the worker's process can connect again.
Promises: FM11, CK1. Kind: a restored pool. CASE_CONTROL=1 only restarts the pool, and the commit must succeed.
"""

import multiprocessing
import os
import shutil
from concurrent.futures import ProcessPoolExecutor

import epochstore
from support import IS_CONTROL, LocalPool, assert_equal, assert_true, describe_error, run_case, run_process


def write_row(attempt: epochstore.CheckpointWriter, row_index: int) -> None:
    attempt["field"][row_index] = 1
    if row_index == 1:
        attempt.close()


def check_behaviour(pool: LocalPool) -> str:
    attempt = pool.open_run(timeout=10).begin_checkpoint(1, writer_count=2)
    attempt.define("field", (2, 1024), "u8", fill_value=0)
    attempt.flush()
    worker = ProcessPoolExecutor(1, multiprocessing.get_context("spawn"))
    pool.stop_servers()
    run_process("cp", "-a", "--sparse=always", pool.directory, "backup", check=True)
    pool.start_servers()
    worker.submit(write_row, attempt, 0).result()
    pool.stop_servers()
    if not IS_CONTROL:
        shutil.rmtree(pool.directory)
        shutil.move("backup", pool.directory)
    os.utime(pool.directory / "pool.toml")
    pool.start_servers()
    try:
        worker.submit(write_row, attempt, 1).result()
        attempt.commit()
    except (epochstore.ConditionFailedError, epochstore.UnavailableError) as error:
        assert_true(not IS_CONTROL, f"unexpected {describe_error(error)}")
        return f"the loss is reported with {describe_error(error)}"
    with pool.open_run().open_checkpoint() as checkpoint:
        assert_equal(checkpoint["field"][:, 0].tolist(), [1, 1], "the rows of the committed checkpoint")
    return "the checkpoint has both rows"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=5)
