"""Epochs from before a backup must stay readable in every group, after a restart and after the restore. Later ones must fail.

Each write reaches one group, so most groups were idle at its epoch. A checkpoint stays open across the restart.
Promises: B2, FM11. Kind: a restarted pool, and a restored one. CASE_CONTROL=1 only restarts the pool.
"""

import shutil

import epochstore
from support import IS_CONTROL, LocalPool, assert_equal, capture_refusal, run_case, run_process, run_python

KEY_COUNT = 20
WRITER_SOURCE = (
    "import epochstore; print(epochstore.connect().container('values').open_object(1).put('0', 'akey', b'new'))"
)


def check_behaviour(pool: LocalPool) -> str:
    with pool.open_run().begin_checkpoint(1) as attempt:
        attempt.define("field", (2, 1 << 18), "u8", incremental=True)[:] = 7
    checkpoint = pool.open_run().open_checkpoint()
    pool.run_command("container", "create", "values", "--history-window", 3600)
    values = pool.open_run("values").open_object(1)
    epochs = [values.put(str(index), "akey", b"old") for index in range(KEY_COUNT)]

    def verify_history() -> None:
        for write_index, epoch in enumerate(epochs):
            actual = [index for index in range(KEY_COUNT) if values.get(str(index), "akey", epoch=epoch).value]
            assert_equal(actual, list(range(write_index + 1)), f"the keys at the epoch of write {write_index}")

    pool.stop_servers()
    pool.start_servers()
    verify_history()
    with checkpoint:
        assert_equal(checkpoint["field"][:, 0].tolist(), [7, 7], "the rows of the open checkpoint")
    pool.stop_servers()
    run_process("cp", "-a", "--sparse=always", pool.directory, "backup", check=True)
    pool.start_servers()
    later_epoch = int(run_python("-c", WRITER_SOURCE, check=True).stdout)
    pool.stop_servers()
    if not IS_CONTROL:
        shutil.rmtree(pool.directory)
        shutil.move("backup", pool.directory)
    pool.start_servers()
    verify_history()
    errors = [
        capture_refusal(lambda: values.get(str(index), "akey", epoch=later_epoch), epochstore.EpochReclaimedError)
        for index in range(KEY_COUNT)
    ]
    refused_count = sum(error is not None for error in errors)
    assert_equal(refused_count, 0 if IS_CONTROL else KEY_COUNT, "the refused reads at an epoch from after the backup")
    return "exactly the discarded epoch is refused"


if __name__ == "__main__":
    run_case(check_behaviour)
