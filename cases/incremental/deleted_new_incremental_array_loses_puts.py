"""A checkpoint must not commit without a rank's puts if the array of a new incremental variable is deleted.

Promises: CK1, FM11. Fault: an operator deletes the array between two ranks' definitions. The control deletes nothing.
"""

import pickle

import epochstore
from support import IS_CONTROL, assert_equal, capture_refusal, run_case


def check_behaviour(pool):
    run = pool.open_run()

    def write_first_step():
        with run.begin_checkpoint(1, writer_count=3) as checkpoint:
            for index in range(2):
                with pickle.loads(pickle.dumps(checkpoint)) as rank:
                    rank.define("total", 2, "i8", incremental=True)[index] = 7
                if index == 0 and not IS_CONTROL:
                    pool.run_command("array", "delete", "run/incremental/total", check=False)

    if error := capture_refusal(write_first_step, epochstore.NotFoundError):
        return f"step 1 was refused: {error}"
    assert_equal(run.open_checkpoint(1)["total"][:].tolist(), [7, 7], "the values of step 1")
    return "step 1 has both puts"


if __name__ == "__main__":
    run_case(check_behaviour)
