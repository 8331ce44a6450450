"""A commit must fail if a worker's put has failed because the pool file was being rewritten, and the worker has then closed.

The file is empty during the put, as during a `cp` over it. The put's arguments are valid. In the control, the file is missing instead.
Promises: PY6, CK8, CK1. Kind: a temporary fault of the worker's environment.
"""

import contextlib
import os
import shutil
from pathlib import Path

import epochstore
from python_support import start_process
from support import IS_CONTROL, assert_equal, capture_refusal, run_case


def write_values(variable):
    os.rename("job.toml", "saved.toml")
    if not IS_CONTROL:
        Path("job.toml").touch()
    with contextlib.suppress(epochstore.Error):
        variable[0] = 1
    os.rename("saved.toml", "job.toml")
    with contextlib.suppress(epochstore.Error):
        variable[1] = 2
        variable.checkpoint.close()


def check_behaviour(pool):
    shutil.copy(os.environ["EPOCHSTORE_POOL"], "job.toml")
    run = epochstore.connect("job.toml").container("run", create=True)
    checkpoint = run.begin_checkpoint(1, writer_count=2)
    worker = start_process(write_values, checkpoint.define("field", 2, "i8", fill_value=-1))
    worker.join()
    assert_equal(worker.exitcode, 0, "the worker's exit status")
    if capture_refusal(checkpoint.commit) is None:
        with run.open_checkpoint() as latest:
            assert_equal(latest["field"][:].tolist(), [1, 2], "the checkpoint has committed after a failed put")
    return "the commit is refused"


if __name__ == "__main__":
    run_case(check_behaviour)
