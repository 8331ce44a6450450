"""An attempt that begins during a background commit must be able to define the run's first incremental variable.

docs/use/checkpoints.md: "With incremental variables, the next attempt waits for that commit." The control waits itself.
Kind: the result of a call depends on a race with a background task.
"""

from support import MIB, assert_equal, assert_success, list_complete_steps, make_values, run_case


def check_behaviour(pool):
    for name, should_wait in (("control", True), ("run", False)):
        run = pool.open_run(name)
        first = run.begin_checkpoint(1)
        first.define("field", 16 * MIB, "u8")[:] = make_values(1, 128 * MIB)
        commit = first.start_commit()
        if should_wait:
            commit.wait()
        with assert_success(f"step 2 with should_wait={should_wait}"), run.begin_checkpoint(2) as second:
            second.define("total", 4, "i4", incremental=True)[:] = 7
        commit.wait()
        assert_equal(list_complete_steps(run), [1, 2], "complete steps")
    return "step 2 commits"


if __name__ == "__main__":
    run_case(check_behaviour)
