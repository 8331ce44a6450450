"""A client whose connections outlast `pool recover --accept-loss` must not rely on the writes that may be lost.

No server restarts, so only the command can tell the client. Its open attempt and its readers of deleted snapshots must fail.
A reader of a remaining checkpoint and the job's next attempt must succeed. So must a reader that has already verified its
checkpoint after the command, because it does not ask the pool service again. CASE_CONTROL=1 omits the command, and nothing fails.
Promises: B2, B5, FM11, FM16, CK1. Kind: an operator's procedure.
"""

import fsspec

import epochstore
from support import IS_CONTROL, LocalPool, assert_equal, capture_refusal, run_case


def begin_step(run: epochstore.Container, step: int) -> epochstore.CheckpointWriter:
    attempt = run.begin_checkpoint(step)
    attempt.define("field", (4,), "u1", incremental=True)[step - 1 :] = step
    return attempt


def check_behaviour(pool: LocalPool) -> str:
    run, other_run = pool.open_run(), pool.open_run("other")
    for step in (1, 2):
        begin_step(run, step).commit()
    remaining, deleted, verified = (pool.open_run().open_checkpoint(step=step)["field"] for step in (2, 1, 1))
    fsspec.filesystem("epochstore", container="run").pipe("file", b"contents")
    run.create_snapshot("files")
    file = fsspec.filesystem("epochstore", container="run", snapshot="files").open("file", cache_type="none")
    attempt = begin_step(other_run, 1)
    attempt.flush()
    if not IS_CONTROL:
        # It stands for the array of a job whose beginning is lost.
        run.delete_array("incremental/field")
        run.open_array("incremental/field", create=True)
        pool.run_command("pool", "recover", "--pool", pool.directory / "server-key.toml", "--accept-loss")
    refusal = capture_refusal(attempt.commit, epochstore.ConditionFailedError)
    assert_equal(refusal is None, IS_CONTROL, "the success of the open attempt's commit")
    assert_equal(verified[:].tolist(), [1, 1, 1, 1], "step 1 before its deletion")
    for snapshot in run.list_snapshots():
        if snapshot.name.startswith(("files", "checkpoint-step1-")):
            pool.run_command("snapshot", "delete", "run", snapshot.name, "--yes")
    for label, call, error_type in [
        ("a read of the deleted checkpoint", lambda: deleted[:], epochstore.DataUnreadableError),
        ("a read of the deleted snapshot's file", file.read, epochstore.DataUnreadableError),
    ]:
        assert_equal(capture_refusal(call, error_type) is None, IS_CONTROL, f"the success of {label}")
    assert_equal(verified[:].tolist(), [1, 1, 1, 1], "step 1 through the reader that has verified it")
    assert_equal(remaining[:].tolist(), [1, 2, 2, 2], "step 2")
    begin_step(run, 3).commit()
    assert_equal(run.open_checkpoint()["field"][:].tolist(), [1, 2, 3, 3], "step 3")
    return "only the calls that may depend on lost writes fail"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=5, cluster_arguments=("--groups", 5))
