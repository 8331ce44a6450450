"""A refused list of definitions must define none of its variables, also if they are incremental.

`define_many` is refused for its second name. The first name must then be free: in the same attempt, and in a later job
that continues from the checkpoint, which does not have that variable.
Promises: CF9, OB11 (`InvalidArgument` means that nothing changed). Kind: bad input. The control omits the refused call.
"""

from support import IS_CONTROL, assert_success, assert_true, capture_refusal, run_case


def check_behaviour(pool):
    with pool.open_run().begin_checkpoint(1) as checkpoint:
        if not IS_CONTROL:
            refusal = capture_refusal(lambda: checkpoint.define_many(["soil", ""], 4, "i8", incremental=True))
            assert_true(refusal is not None, "expected a refusal of the empty name")
        checkpoint.define("time", (), "f8")[...] = 1.0

    next_job = pool.open_run()
    with next_job.open_checkpoint() as latest:
        assert_true("soil" not in list(latest), "the refused variable is in step 1")
    with assert_success("defining a variable that no checkpoint has"), next_job.begin_checkpoint(2) as checkpoint:
        checkpoint.define("soil", 5, "f4", incremental=True)[:] = 2
    return "the name of the refused definition is free"


if __name__ == "__main__":
    run_case(check_behaviour)
