"""A job that repeats one of its earlier steps must not lose incremental values because retention deleted the base.

A job commits steps 1 to 4 with retention 2, goes back, and writes step 3 again. Retention has deleted step 2.
Expected: the variable has the values of steps 1 and 2, or the definition or the commit is refused.
Promises: CK16 (with an ambiguous or deleted base, defining it fails), CK17, FM11 (never zeros for lost data).
Fault: none. With CASE_CONTROL=1 the run keeps all checkpoints.
"""

from support import IS_CONTROL, assert_equal, capture_refusal, run_case


def write_step(run, step):
    with run.begin_checkpoint(step) as checkpoint:
        checkpoint.define("total", 8, "i4", incremental=True)[step - 1] = step


def repeat_step(run, is_first_pinned):
    """Return the first three elements of the repeated step, or None if it is refused."""
    run.set_retention(None if IS_CONTROL else 2)
    for step in range(1, 5):
        write_step(run, step)
        if step == 1 and is_first_pinned:
            run.pin_checkpoint(1)
    if capture_refusal(lambda: write_step(run, 3)):
        return None
    return run.open_checkpoint(3)["total"][:3].tolist()


def check_behaviour(pool):
    results = {name: repeat_step(pool.open_run(name), name == "pinned") for name in ("unpinned", "pinned")}
    wrong_results = {name: values for name, values in results.items() if values not in (None, [1, 2, 3])}
    assert_equal(wrong_results, {}, "the runs whose repeated step 3 committed without the values [1, 2, 3]")
    return f"the repeated step has its base's values or was refused: {results}"


if __name__ == "__main__":
    run_case(check_behaviour)
