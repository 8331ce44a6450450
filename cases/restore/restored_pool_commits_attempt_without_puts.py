"""An attempt whose flushed puts were lost by a restore of the pool must fail, and not read as the fill value after a commit.

The job keeps running while the stopped pool is copied, and later while all servers are restored from that copy.
Promises: FM11 (lost data is an error, never a fill value), CK1. Kind: a restored pool. CASE_CONTROL=1 only restarts the pool.
"""

import shutil

import epochstore
from support import IS_CONTROL, assert_equal, assert_true, describe_error, run_case, run_process

SHAPE = (2, 1 << 18)


def check_behaviour(pool):
    run = pool.open_run()
    attempt = run.begin_checkpoint(1)
    variable = attempt.define("field", SHAPE, "u8", fill_value=0, compression="none")
    attempt.flush()
    pool.stop_servers()
    run_process("cp", "-a", "--sparse=always", pool.directory, "backup", check=True)
    pool.start_servers()
    variable[0] = 1
    attempt.flush()
    pool.stop_servers()
    if not IS_CONTROL:
        shutil.rmtree(pool.directory)
        shutil.move("backup", pool.directory)
    pool.start_servers()
    try:
        variable[1] = 2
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
