"""An attempt must fail if a restore has lost every trace of a worker that its writer count omits.

Promises: FM11, CK1. Kind: a restored pool. CASE_CONTROL=1 has the exact count.
"""

import pickle
import shutil

from restored_pool_drops_finished_rank_flush import RANK_SOURCE

import epochstore
from support import IS_CONTROL, LocalPool, assert_true, capture_refusal, run_case, run_process, run_python


def check_behaviour(pool: LocalPool) -> str:
    attempt = pool.open_run().begin_checkpoint(1, writer_count=3 if IS_CONTROL else 2)
    attempt.define("field", (2, 1024), "u8", fill_value=0)
    handle = pickle.dumps(attempt).hex()
    pool.stop_servers()
    run_process("cp", "-a", "--sparse=always", pool.directory, "backup", check=True)
    pool.start_servers()
    run_python("-c", RANK_SOURCE, handle, check=True)
    pool.stop_servers()
    shutil.rmtree(pool.directory)
    shutil.move("backup", pool.directory)
    pool.start_servers()
    run_python("-c", RANK_SOURCE.replace("[0] = 1", "[1] = 1"), handle, check=True)
    error = capture_refusal(attempt.commit, epochstore.ConditionFailedError)
    assert_true(error is not None, "the checkpoint commits without the first worker's row")
    return "the commit is refused"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=5)
