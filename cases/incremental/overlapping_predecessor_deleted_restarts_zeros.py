"""An incremental variable must continue from an earlier checkpoint or be refused; it must not restart as zeros.

Steps 1 and 2 are open at once. Step 1 defines the incremental variable. Step 2 omits it, and commits first. Retention then
deletes step 1. The next job writes one element of the variable in step 3. In the control, step 1 commits first.
Promise: CK17 (if the ancestor is deleted or uncertain, the commit fails unless every element is written).
Kind: plain use, with keep_count=1.
"""

from support import IS_CONTROL, assert_true, capture_refusal, list_complete_steps, run_case


def check_behaviour(pool):
    run = pool.open_run()
    run.set_retention(1)
    first, second = run.begin_checkpoint(1), run.begin_checkpoint(2)
    first.define("total", (4,), "i8", incremental=True)[:] = 7
    second.define("field", (4,), "i8")[:] = 2
    for checkpoint in (first, second) if IS_CONTROL else (second, first):
        checkpoint.commit()

    next_run = pool.open_run()
    steps = list_complete_steps(next_run)

    def write_third_step():
        with next_run.begin_checkpoint(3) as third:
            third.define("total", (4,), "i8", incremental=True)[0] = 8

    if error := capture_refusal(write_third_step):
        return f"step 3 is refused: {error}"
    values = next_run.open_checkpoint(step=3)["total"][:].tolist()
    assert_true(
        values == [8, 7, 7, 7], f"step 3 has {values} instead of [8, 7, 7, 7] or a refusal; its run had steps {steps}"
    )
    return "the variable continues"


if __name__ == "__main__":
    run_case(check_behaviour)
