"""Changing a list that `attrs` has returned must not change what the checkpoint reads.

A restart appends a line to the list attribute `history` for its next checkpoint. Array attributes are copied, and lists are not.
The control copies the list first. Promises: FM11 (reads are repeatable), B2. Kind: plain use.
"""

from support import IS_CONTROL, assert_equal, run_case


def check_behaviour(pool):
    run = pool.open_run()
    with run.begin_checkpoint(1) as writer:
        writer.attrs["history"] = ["created", "step 1"]
    with run.open_checkpoint() as checkpoint:
        history = checkpoint.attrs["history"]
        (list(history) if IS_CONTROL else history).append("step 2")
        assert_equal(checkpoint.attrs["history"], ["created", "step 1"], "second read of the attribute")
    return "the attribute is unchanged"


if __name__ == "__main__":
    run_case(check_behaviour)
