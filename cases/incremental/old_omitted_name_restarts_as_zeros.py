"""An incremental variable must continue from its ancestor or be refused, however many other names have been omitted since.

Step 1 stores `state` completely, not as incremental. Step 2 has 17,000 other variables, which step 3 omits. Step 4 puts
one element of an incremental variable with a new name, and must commit. Step 5 defines `state` as incremental and puts
one element. The run keeps one checkpoint.
Promise: CK17. Kind: plain use, no fault. The control has 100 other variables.
"""

from support import IS_CONTROL, assert_equal, assert_success, capture_refusal, run_case

OTHER_VARIABLE_COUNT = 100 if IS_CONTROL else 17_000


def check_behaviour(pool):
    run = pool.open_run()
    run.set_retention(1)
    with run.begin_checkpoint(1) as checkpoint:
        checkpoint.define("state", 4, "i8")[:] = 7
    with run.begin_checkpoint(2) as checkpoint:
        for variable in checkpoint.define_many([f"probe{index}" for index in range(OTHER_VARIABLE_COUNT)], (), "i1"):
            variable[...] = 1
    with run.begin_checkpoint(3) as checkpoint:
        checkpoint.define("time", (), "f8")[...] = 3
    with assert_success("a partly written incremental variable with a new name"), run.begin_checkpoint(4) as checkpoint:
        checkpoint.define("new_state", 4, "i8", incremental=True)[0] = 8
    with run.open_checkpoint(4) as checkpoint:
        assert_equal(checkpoint["new_state"][:].tolist(), [8, 0, 0, 0], "the new variable in step 4")

    def write_one_element():
        with run.begin_checkpoint(5) as checkpoint:
            checkpoint.define("state", 4, "i8", incremental=True)[0] = 8

    if refusal := capture_refusal(write_one_element):
        return f"refused: {refusal}"
    with run.open_checkpoint(5) as checkpoint:
        assert_equal(checkpoint["state"][:].tolist(), [8, 7, 7, 7], "the variable in step 5")
    return "the variable continues from step 1"


if __name__ == "__main__":
    run_case(check_behaviour)
