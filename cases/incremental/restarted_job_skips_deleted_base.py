"""A restarted job that goes back to a step whose base has been deleted must not lose incremental values.

A job commits steps 1 to 3. Steps 1 and 2 are deleted, explicitly or by a retention count that is then raised. A second
job restarts from step 3, commits step 4, goes back, and writes step 3 again.
Expected: the variable has the values of steps 1 and 2, or the definition or the commit is refused.
Promises: CK16, FM11; docs/use/checkpoints.md: "It also fails if the job goes back to a step whose base has been deleted".
Fault: none. With CASE_CONTROL=1 the first job continues instead of a second one.
"""

from support import IS_CONTROL, assert_equal, capture_refusal, run_case


def write_step(run, step):
    with run.begin_checkpoint(step) as checkpoint:
        checkpoint.define("total", 8, "i4", incremental=True)[step - 1] = step


def repeat_step(pool, deletion_kind):
    """Return the first three elements of the repeated step 3, or None if it is refused."""
    run = pool.open_run(deletion_kind)
    for step in (1, 2, 3):
        write_step(run, step)
    if deletion_kind == "explicit":
        run.delete_checkpoint(1)
        run.delete_checkpoint(2)
    else:
        run.set_retention(1)
        run.set_retention(5)
    if not IS_CONTROL:
        run = pool.open_run(deletion_kind)
    run.open_checkpoint().close()
    write_step(run, 4)
    if capture_refusal(lambda: write_step(run, 3)):
        return None
    return run.open_checkpoint(3)["total"][:3].tolist()


def check_behaviour(pool):
    results = {kind: repeat_step(pool, kind) for kind in ("explicit", "retention")}
    wrong_results = {kind: values for kind, values in results.items() if values not in (None, [1, 2, 3])}
    assert_equal(wrong_results, {}, "the runs whose repeated step 3 committed without the values [1, 2, 3]")
    return f"the repeated step has its base's values or was refused: {results}"


if __name__ == "__main__":
    run_case(check_behaviour)
