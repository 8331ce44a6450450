"""A commit with a writer count must fail if one worker never started, although another one has unpickled two handles.

Each of two workers gets two variables in separate messages, as tasks of a process pool do. The second worker never runs.
Promise: CK9. Kind: one worker that does not start. The control sends both variables in one message.
"""

import multiprocessing
import pickle

from support import IS_CONTROL, CaseFailure, assert_equal, assert_true, capture_refusal, run_case


def put_part(messages, key):
    for message in messages:
        for variable in pickle.loads(message):
            variable[key] = 1.0
            variable.checkpoint.close()


def check_behaviour(pool):
    run = pool.open_run()
    checkpoint = run.begin_checkpoint(1, writer_count=3)
    variables = checkpoint.define_many(["u", "v"], 8, "f8")
    messages = [pickle.dumps(variables)] if IS_CONTROL else [pickle.dumps([variable]) for variable in variables]
    worker = multiprocessing.get_context("spawn").Process(target=put_part, args=(messages, slice(0, 4)))
    worker.start()
    worker.join()
    assert_equal(worker.exitcode, 0, "exit code of the first worker")
    if refusal := capture_refusal(checkpoint.commit):
        assert_true("only 2 writers" in str(refusal), f"unexpected refusal: {refusal}")
        return f"refused: {refusal}"
    raise CaseFailure(f"writer_count=3 committed with two processes: {run.open_checkpoint()['u'].check_coverage()}")


if __name__ == "__main__":
    run_case(check_behaviour)
