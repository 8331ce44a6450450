"""An attempt that names the checkpoint of a running background commit as its base must wait for that commit.

docs/use/checkpoints.md: "the next attempt can begin meanwhile. Its incremental variables wait for that commit, and so does
its beginning if it may have another base". The job starts each commit in the background and names it as the next base.
Promises: CK11, CK16. Kind: plain use, no fault. The control uses the default base, which is the same checkpoint.
"""

from support import IS_CONTROL, assert_equal, assert_success, run_case

STEP_COUNT = 6


def check_behaviour(pool):
    run = pool.open_run()
    for step in range(STEP_COUNT):
        base_step = None if IS_CONTROL or step == 0 else step - 1
        with assert_success(f"beginning step {step} with base_step={base_step}"):
            checkpoint = run.begin_checkpoint(step, base_step=base_step)
        checkpoint.define("state", STEP_COUNT, "i8", fill_value=-1, incremental=True)[step] = step
        commit = checkpoint.start_commit()
    commit.wait()
    with run.open_checkpoint() as latest:
        assert_equal(latest["state"][:].tolist(), list(range(STEP_COUNT)), "the variable in the last step")
    return f"{STEP_COUNT} checkpoints continue each other"


if __name__ == "__main__":
    run_case(check_behaviour)
