"""Deleting all checkpoints must free their incremental variables, also after a rollback.

Step 2 omits the variable of step 1, and the rollback restores its array.
Kind: plain use, no fault; a leak. The control omits the rollback.
"""

from support import IS_CONTROL, MIB, LocalPool, assert_equal, make_values, run_case, write_checkpoint


def check_behaviour(pool: LocalPool) -> str:
    run = pool.open_run()
    with run.begin_checkpoint(1) as checkpoint:
        checkpoint.define("soil", MIB // 8, "u8", incremental=True)[:] = make_values(1, MIB)
    run.create_snapshot("first")
    write_checkpoint(run, 2)
    if not IS_CONTROL:
        run.roll_back("first")
    run.delete_snapshot("first")
    for step in (1, 2):
        run.delete_checkpoint(step)
    assert_equal(run.list_checkpoints(), [], "remaining checkpoints")
    assert_equal(run.list_arrays("incremental/"), [], "arrays after the deletion of all checkpoints")
    return "no incremental array remains"


if __name__ == "__main__":
    run_case(check_behaviour)
