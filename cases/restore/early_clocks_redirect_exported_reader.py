"""The exported reader of a checkpoint that a restore has discarded must fail, even if the pool issues its epoch again.

The clocks are set back at the restore. A reader from the same time whose checkpoint is in the backup must still work.
Promises: FM11, B2. Kind: a restored pool with wrong clocks. CASE_CONTROL=1 has right clocks.
"""

import pickle
import shutil

import epochstore
from support import (
    IS_CONTROL,
    LocalPool,
    assert_equal,
    assert_true,
    build_mock_environment,
    capture_refusal,
    describe_error,
    run_case,
    run_process,
    run_python,
    wait_until,
)

CLOCK_OFFSET_SECONDS = 0 if IS_CONTROL else 15
JOB_SOURCE = """
import epochstore, pickle, sys
step, run = int(sys.argv[1]), epochstore.connect().container("run")
with run.begin_checkpoint(step) as attempt:
    attempt.define("field", 4, "u8", incremental=True)[:] = step
print(pickle.dumps([run.open_checkpoint(step=index + 1)["field"] for index in range(step)]).hex())
print(run.open_object(1).put("dkey", "akey", sys.argv[1].encode()))
"""


def restore_with_early_clocks(pool: LocalPool) -> tuple[bytes, int]:
    """Discard step 2. Return the pickled variables of steps 1 and 2, and a discarded epoch that the pool has passed again."""
    pool.run_command("container", "create", "run", "--history-window", 3600)
    run_python("-c", JOB_SOURCE, 1, check=True)
    pool.stop_servers()
    run_process("cp", "-a", "--sparse=always", pool.directory, "backup", check=True)
    pool.start_servers(env=build_mock_environment(MOCK_CLOCK_OFFSET_SECONDS=CLOCK_OFFSET_SECONDS))
    variables, epoch = run_python("-c", JOB_SOURCE, 2, check=True).stdout.split()
    pool.stop_servers()
    shutil.rmtree(pool.directory)
    shutil.move("backup", pool.directory)
    pool.start_servers()
    clock_object = pool.open_run().open_object(2)
    assert_true(
        wait_until(lambda: clock_object.put("dkey", "akey", b"1") > int(epoch), 60), f"no write passes {epoch=}"
    )
    return bytes.fromhex(variables), int(epoch)


def check_behaviour(pool: LocalPool) -> str:
    restored, discarded = pickle.loads(restore_with_early_clocks(pool)[0])
    assert_equal(restored[:].tolist(), [1] * 4, "the values of step 1")
    values = []
    error = capture_refusal(
        lambda: values.extend(discarded[:].tolist()), epochstore.DataUnreadableError, epochstore.EpochReclaimedError
    )
    assert_true(error is not None, f"the reader of step 2 returns {values}")
    return f"the reader fails with {describe_error(error)}"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=5)
