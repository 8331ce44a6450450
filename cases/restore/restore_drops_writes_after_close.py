"""An attempt must fail if a restore has lost the second `with` block of a counted worker that has exited.

The worker leaves its first block before the backup, which thus equals that of a worker with only one block.
Promises: FM11, CK1. Kind: a restored pool. CASE_CONTROL=1 only restarts the pool between the blocks, and a shared
commit, which permits several blocks, must succeed.
"""

import pickle
import shutil
import subprocess
import sys

import epochstore
from support import IS_CONTROL, LocalPool, assert_equal, assert_true, describe_error, run_case, run_process

WORKER_SOURCE = f"""
import pickle, sys
for row in range(2):
    with pickle.loads(bytes.fromhex(sys.argv[1])) as worker:
        worker["field"][row] = 1
    print("closed", flush=True)
    sys.stdin.read()
if {IS_CONTROL}:
    worker.start_shared_commit()
"""


def check_behaviour(pool: LocalPool) -> str:
    attempt = pool.open_run().begin_checkpoint(1, writer_count=2)
    attempt.define("field", (2, 1024), "u8", fill_value=0)
    command = [sys.executable, "-c", WORKER_SOURCE, pickle.dumps(attempt).hex()]
    attempt.flush()
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as worker:
        worker.stdout.readline()
        pool.stop_servers()
        run_process("cp", "-a", "--sparse=always", pool.directory, "backup", check=True)
        pool.start_servers()
        assert_equal(worker.communicate()[0], "closed\n", "the output of the second block")
    if not IS_CONTROL:
        pool.stop_servers()
        shutil.rmtree(pool.directory)
        shutil.move("backup", pool.directory)
        pool.start_servers()
    try:
        (attempt.start_shared_commit() if IS_CONTROL else attempt.start_commit()).wait()
    except epochstore.ConditionFailedError as error:
        assert_true(not IS_CONTROL, f"unexpected {describe_error(error)}")
        return f"the loss is reported with {describe_error(error)}"
    with pool.open_run().open_checkpoint() as checkpoint:
        assert_equal(checkpoint["field"][:, 0].tolist(), [1, 1], "the rows of the committed checkpoint")
    return "the checkpoint has both rows"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=5)
