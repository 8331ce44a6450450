"""Without MPI, a writer that can store neither its data nor its failure must get an error instead of a pending commit.

Fault: one writer has a read-only credential. To the others it is a missing writer. Promises: CK1, CK9.
"""

import contextlib
import os
import pickle
import sys
from pathlib import Path

import epochstore
from support import assert_equal, assert_true, list_complete_steps, run_case, run_process

WAIT_SECONDS = 10
WRITER_SCRIPT = f"""
import contextlib, pickle, sys
import epochstore
checkpoint = pickle.load(open("handle", "rb"))
if sys.argv[1] == "put":
    with contextlib.suppress(epochstore.PermissionDeniedError):
        checkpoint.define("field", 2, "i4")[1] = 1
checkpoint.start_shared_commit().wait({WAIT_SECONDS})
"""


def check_behaviour(pool):
    run = pool.open_run()
    credential_path = pool.create_credential("run", "--read-only")
    pool_path = Path("job.toml").absolute()
    for step, action in enumerate(["put", "start"]):
        # A pickled handle names the pool file of its owner, which has connected by the time of the replacement.
        pool_path.write_bytes(Path(os.environ["EPOCHSTORE_POOL"]).read_bytes())
        pool_path.chmod(0o600)
        checkpoint = pool.open_run(path=pool_path).begin_checkpoint(step, writer_count=2, all_ranks_define=True)
        Path("handle").write_bytes(pickle.dumps(checkpoint))
        pool_path.write_bytes(credential_path.read_bytes())
        checkpoint.define("field", 2, "i4")[0] = 1
        commit = checkpoint.start_shared_commit()
        result = run_process(sys.executable, "-c", WRITER_SCRIPT, action)
        is_denied = "PermissionDeniedError" in result.stderr and "until it is aborted" in result.stderr
        assert_true(result.returncode != 0 and is_denied, f"after {action!r}, the writer printed {result.stderr!r}")
        assert_true(not commit.is_done(), "the commit has ended without one of its writers")
        checkpoint.abort()
        with contextlib.suppress(epochstore.ConditionFailedError):
            commit.wait(WAIT_SECONDS)
    assert_equal(list_complete_steps(run), [], "the complete steps")
    return "the writer's wait returned the denial"


if __name__ == "__main__":
    run_case(check_behaviour)
