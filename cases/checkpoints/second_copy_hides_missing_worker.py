"""A writer count of processes must fail the commit if one worker holds two copies, and another never starts.

Promise: CK9 (known bug K5). Kind: a worker that does not start. In the control, the first worker holds one copy.
"""

import pickle
from pathlib import Path

from support import IS_CONTROL, assert_true, capture_refusal, run_case, run_python

WORKER_SOURCE = """
import pathlib, pickle, sys
for _ in range(int(sys.argv[1])):
    pickle.loads(pathlib.Path("field.pickle").read_bytes())[0] = 2
"""


def check_behaviour(pool):
    checkpoint = pool.open_run().begin_checkpoint(1, writer_count=3)
    Path("field.pickle").write_bytes(pickle.dumps(checkpoint.define("field", (2,), "i8", fill_value=-1)))
    run_python("-c", WORKER_SOURCE, 1 if IS_CONTROL else 2, check=True)
    assert_true(capture_refusal(checkpoint.commit), "the checkpoint has committed without its second worker")
    return "the commit is refused"


if __name__ == "__main__":
    run_case(check_behaviour)
