"""An attempt must fail if a restore of the pool has lost the flush of a rank that has exited.

The process that commits sends no request between the copy and the restore.
Promises: FM11 (lost data is an error, never a fill value), CK1. Kind: a restored pool.
CASE_CONTROL=1 only restarts the pool before the rank writes, and sets the writer count with which an attempt survives that.
"""

import pickle
import shutil

import epochstore
from support import IS_CONTROL, assert_equal, assert_true, describe_error, run_case, run_process, run_python

RANK_SOURCE = """
import pickle, sys
with pickle.loads(bytes.fromhex(sys.argv[1])) as rank:
    rank["field"][0] = 1
"""


def check_behaviour(pool, keeps_run_markers=False):
    # Without a writer_count, the coverage check alone would refuse the commit.
    attempt = pool.open_run().begin_checkpoint(1, writer_count=2 if IS_CONTROL else 1)
    attempt.define("field", (2, 1024), "u8", fill_value=0)
    handle = pickle.dumps(attempt)
    attempt.flush()
    pool.stop_servers()
    run_process("cp", "-a", "--sparse=always", pool.directory, "backup", check=True)
    for path in pool.directory.rglob("run-marker") if keeps_run_markers else ():
        run_process("ln", "--force", path, "backup" / path.relative_to(pool.directory), check=True)
    pool.start_servers()
    run_python("-c", RANK_SOURCE, handle.hex(), check=True)
    if not IS_CONTROL:
        pool.stop_servers()
        shutil.rmtree(pool.directory)
        shutil.move("backup", pool.directory)
        pool.start_servers()
    try:
        attempt["field"][1] = 2
        attempt.commit()
        with pool.open_run().open_checkpoint() as checkpoint:
            values = checkpoint["field"][:, 0].tolist()
    except epochstore.Error as error:
        assert_true(not IS_CONTROL, f"unexpected {describe_error(error)}")
        return f"the loss is reported with {describe_error(error)}"
    assert_equal(values, [1, 2], "the rows of the committed checkpoint")
    return "the checkpoint has both rows"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=5)
