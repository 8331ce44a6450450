"""A writer count of processes must fail the commit if one worker holds two copies, and another never starts.

Promise: CK9. Kind: a worker that does not start. In the control, the first worker holds one copy.
"""

import pickle
from pathlib import Path

from support import IS_CONTROL, assert_true, capture_refusal, run_case, run_python

WORKER_SOURCE = """
import pathlib, pickle, sys
for _ in range(int(sys.argv[1])):
    variable = pickle.loads(pathlib.Path("field.pickle").read_bytes())
    variable[0] = 2
    variable.checkpoint.close()
"""


def check_behaviour(pool):
    checkpoint = pool.open_run().begin_checkpoint(1, writer_count=3)
    Path("field.pickle").write_bytes(pickle.dumps(checkpoint.define("field", (2,), "i8", fill_value=-1)))
    run_python("-c", WORKER_SOURCE, 1 if IS_CONTROL else 2, check=True)
    refusal = capture_refusal(checkpoint.commit)
    assert_true(refusal, "the checkpoint has committed without its second worker")
    assert_true("only 2 writers" in str(refusal), f"unexpected refusal: {refusal}")
    return "the commit is refused"


if __name__ == "__main__":
    run_case(check_behaviour)
