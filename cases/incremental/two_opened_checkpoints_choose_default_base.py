"""A job that has opened two checkpoints must continue from the one that it restarted from, or be asked for a base.

The job opens the latest checkpoint and rejects it for its attribute, before or after it restarts from the one before.
It then begins a later step, and puts one element of an incremental variable. After a refusal, the same put with a named
base must succeed.
Promise: CK16. Kind: plain use, no fault. The control does not open the latest checkpoint.
"""

from support import IS_CONTROL, assert_equal, assert_success, assert_true, capture_refusal, run_case


def write_elements(run, step, key, value, base_step=None):
    with run.begin_checkpoint(step, base_step=base_step) as checkpoint:
        checkpoint.attrs["is_stable"] = int(value > 0)
        checkpoint.define("state", 4, "i8", incremental=True)[key] = value


def restart_job(pool, run_name, opened_steps):
    """Return the variable in step 30 of a job that restarts from step 10, and whether its default base was refused."""
    first_job = pool.open_run(run_name)
    write_elements(first_job, 10, slice(None), 10)
    write_elements(first_job, 20, slice(None), -20)

    second_job = pool.open_run(run_name)
    for step in [10] if IS_CONTROL else opened_steps:
        with second_job.open_checkpoint(None if step == 20 else step) as checkpoint:
            if checkpoint.attrs["is_stable"]:
                assert_equal(checkpoint["state"][:].tolist(), [10] * 4, "the variable in the stable checkpoint")
    if refusal := capture_refusal(lambda: write_elements(second_job, 30, 0, 30)):
        with assert_success("step 30 with base_step=10"):
            write_elements(second_job, 30, 0, 30, base_step=10)
    with second_job.open_checkpoint(30) as checkpoint:
        return checkpoint["state"][:].tolist(), refusal is not None


def check_behaviour(pool):
    results = {steps: restart_job(pool, f"run{steps[0]}", steps) for steps in ((20, 10), (10, 20))}
    description = f"(step 30, is_refused) by the order of the opens: {results}"
    assert_true(
        all(values == [30, 10, 10, 10] for values, _ in results.values()), f"expected [30, 10, 10, 10]; {description}"
    )
    return description


if __name__ == "__main__":
    run_case(check_behaviour)
