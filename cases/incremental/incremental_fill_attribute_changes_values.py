"""Elements of an incremental variable that a checkpoint does not write keep the values that they have in its base.

Step 1 declares the fill value by the attribute `_FillValue`, and step 2 does not repeat the attribute.
Expected: step 2 has the values of step 1, or is refused, as it is if `fill_value=` is not repeated.
Promises: CK16 and CK5; docs/use/checkpoints.md ("unwritten elements keep the values of the checkpoint that the attempt
continues from", "A variable has one fill value").
Fault: none. With CASE_CONTROL=1 step 2 repeats the attribute.
"""

from support import IS_CONTROL, assert_equal, capture_refusal, run_case


def write_step(run, step, has_attribute):
    attributes = {"_FillValue": -999} if has_attribute else {}
    with run.begin_checkpoint(step) as checkpoint:
        checkpoint.define("depth", 4, "i4", incremental=True, attrs=attributes)[step] = step


def check_behaviour(pool):
    run = pool.open_run()
    write_step(run, 1, has_attribute=True)
    if error := capture_refusal(lambda: write_step(run, 2, has_attribute=IS_CONTROL)):
        return f"step 2 was refused: {error}"
    assert_equal(run.open_checkpoint(2)["depth"][:].tolist(), [-999, 1, 2, -999], "the values of step 2")
    return "step 2 kept the values of step 1"


if __name__ == "__main__":
    run_case(check_behaviour)
