"""A job that aborts its restart and deletes all checkpoints must be able to start again from the run's first step.

Promise: CK16; without `no_base`, a partial write is refused. Fault: none.
With CASE_CONTROL=1 the job commits step 3 instead of aborting it.
"""

from support import IS_CONTROL, assert_equal, assert_success, assert_true, capture_refusal, run_case


def write_element(run, step, no_base=False):
    with run.begin_checkpoint(step, no_base=no_base) as checkpoint:
        checkpoint.define("total", (4,), "i8", incremental=True)[step] = step + 1


def check_behaviour(pool):
    run = pool.open_run()
    for step in range(3):
        write_element(run, step)
    run = pool.open_run()
    checkpoint = run.begin_checkpoint(3)
    if IS_CONTROL:
        checkpoint.commit()
    else:
        checkpoint.abort()
    for listed in run.list_checkpoints():
        run.delete_checkpoint(id=listed.id)
    assert_true(capture_refusal(lambda: write_element(run, 0)), "step 0 committed with an unknown base")
    with assert_success("step 0 of the empty run"):
        write_element(run, 0, no_base=True)
    assert_equal(run.open_checkpoint(0)["total"][:].tolist(), [1, 0, 0, 0], "`total` in step 0")
    return "the run started again"


if __name__ == "__main__":
    run_case(check_behaviour)
