"""An open dataset of a whole run must keep all its checkpoints from retention, or its opening must fail.

The run has 1,400 steps, and retention is set while the dataset is open. The control has 200 steps.
Promises: PY12, CK18. docs/operations/security.md says that a reader whose lease is refused opens the checkpoint anyway; the documents on
xarray and retention do not. Kind: plain use.
"""

import xarray

import epochstore
from support import IS_CONTROL, assert_success, assert_true, list_complete_steps, run_case

# A development build needs minutes to write the steps, before the check begins.
TIMEOUT_SECONDS = 900
STEP_COUNT = 200 if IS_CONTROL else 1400


def check_behaviour(pool):
    run = epochstore.connect().container("run", create=True, history_window=0)
    for step in range(STEP_COUNT):
        with run.begin_checkpoint(step) as checkpoint:
            checkpoint.define("field", (4,), "i8", dims=("x",))[:] = step
    try:
        dataset = xarray.open_dataset(pool.open_run(), engine="epochstore")
    except epochstore.NoSpaceError as error:
        return f"the opening is refused: {error}"
    run.set_retention(1)
    pool.run_command("wait", "--timeout", 60)
    with assert_success(
        f"retention has kept {len(list_complete_steps(run))} of {STEP_COUNT} open checkpoints; a read of the dataset"
    ):
        assert_true(dataset["field"].values[:, 0].tolist() == list(range(STEP_COUNT)), "the dataset has wrong values")
    return "all steps are readable"


if __name__ == "__main__":
    run_case(check_behaviour, cluster_arguments=("--groups", 6))
