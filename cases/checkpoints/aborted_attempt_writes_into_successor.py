"""The puts of an aborted attempt must not appear in a later checkpoint.

While step 1 commits in the background, step 2 begins and is aborted, and step 3 begins. A worker of step 2 that is
already in its `with` block then defines and puts the run's first incremental variable.
Expected: step 3 has none of that worker's values, or is refused.
Promises: CK1, CK9 and CK21 (an abort frees the attempt's data), CK11, CK16.
Fault: none; a slow worker of step 1 keeps its commit running. With CASE_CONTROL=1 that commit ends before the abort.
"""

import contextlib
import itertools
import pickle

import epochstore
from support import IS_CONTROL, assert_equal, capture_refusal, run_case


def copy_handle(checkpoint):
    return pickle.loads(pickle.dumps(checkpoint))


def begin_third_step(run):
    """Return the attempt of step 3, after the worker of step 2 has tried its put."""
    first = run.begin_checkpoint(1)
    first_block = contextlib.ExitStack()
    first_worker = first_block.enter_context(copy_handle(first))
    first_worker.define("field", 4, "i4")[:] = 1
    first_worker.flush()
    first_commit = first.start_commit()

    second = run.begin_checkpoint(2)
    with contextlib.suppress(epochstore.FencedError), copy_handle(second) as second_worker:
        if IS_CONTROL:
            first_block.close()
            first_commit.wait()
        second.abort()
        third = run.begin_checkpoint(3)
        first_block.close()
        first_commit.wait()
        second_worker.define("total", 4, "i4", incremental=True)[:] = 222
    return third


def check_behaviour(pool):
    for index in itertools.count():
        run = pool.open_run(f"run-{index}")
        # On a loaded host, the wait of the first commit for its worker can time out.
        with contextlib.suppress(epochstore.ConditionFailedError):
            third = begin_third_step(run)
            break

    def write_third_step():
        with third:
            third.define("total", 4, "i4", incremental=True)[0] = 3

    if error := capture_refusal(write_third_step):
        return f"step 3 was refused: {error}"
    assert_equal(run.open_checkpoint(3)["total"][:].tolist(), [3, 0, 0, 0], "the values of step 3")
    return "step 3 has no values of the aborted step 2"


if __name__ == "__main__":
    run_case(check_behaviour)
