"""Defines send no request before the export, nor with `all_ranks_define`, so they return while all servers are paused.

The definitions before an export must still be visible to a copy, without a flush after it. Promises: CK4.
"""

import os
import signal

import epochstore
from checkpoints_support import attach_copy
from support import assert_equal, assert_true, capture_refusal, run_case

SERVER_COUNT = 6


def define_during_pause(pool, checkpoint):
    for index in range(SERVER_COUNT):
        pool.signal_server(index, signal.SIGSTOP)
    try:
        for index in range(50):
            checkpoint.define(f"field_{index}", 2, "i4", attrs={"_FillValue": index})
    finally:
        for index in range(SERVER_COUNT):
            pool.signal_server(index, signal.SIGCONT)


def check_behaviour(pool):
    run = pool.open_run()
    with run.begin_checkpoint(1, writer_count=1) as checkpoint:
        define_during_pause(pool, checkpoint)
        copy = attach_copy(checkpoint)
        checkpoint.define("later", 2, "i4")
        assert_equal((copy["field_49"].fill_value, copy["later"].shape), (49, (2,)), "the owner's definitions")

    for step, text, all_ranks_define in [(2, "0", True), (3, "1", False)]:
        os.environ["EPOCHSTORE_ALL_RANKS_DEFINE"] = text
        with run.begin_checkpoint(step, writer_count=1, all_ranks_define=all_ranks_define) as checkpoint:
            copy = attach_copy(checkpoint)
            define_during_pause(pool, checkpoint)
            refusal = capture_refusal(lambda copy=copy: copy["field_7"], epochstore.NotFoundError)
            assert_true("all_ranks_define" in str(refusal), f"opening an undefined variable gave {refusal}")
            copy.define("field_7", 2, "i4")[0] = step
        assert_equal(run.open_checkpoint(step)["field_7"][:].tolist(), [step, 7], f"the values of step {step}")

    os.environ["EPOCHSTORE_ALL_RANKS_DEFINE"] = "yes"
    refusal = capture_refusal(lambda: run.begin_checkpoint(4), epochstore.InvalidArgumentError)
    assert_true("neither 0 nor 1" in str(refusal), f"an invalid setting gave {refusal}")
    return "no define waited for a server"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=SERVER_COUNT)
