"""Retention must not delete a checkpoint that a reader has opened while retention was deleting others.

Expected: a checkpoint that is open and still listed stays listed, and can be pinned, until the reader closes it.
An open that comes too late may fail with `NotFound`.
Promise: CK18 (never deleted while pinned or open).
Fault: none. The control opens the checkpoint before retention starts.
"""

import subprocess

import epochstore
from support import (
    IS_CONTROL,
    assert_true,
    capture_refusal,
    describe_error,
    list_complete_steps,
    run_case,
    write_checkpoint,
)

CHECKPOINT_COUNT = 100


def check_behaviour(pool):
    for round_index in range(3):
        run = pool.open_run(name := f"run-{round_index}")
        for step in range(CHECKPOINT_COUNT):
            write_checkpoint(run, step)
        reader = run.open_checkpoint(0) if IS_CONTROL else None
        command = subprocess.Popen(["epochstore", "-y", "checkpoint", "keep", name, "1"], stdout=subprocess.DEVNULL)
        while command.poll() is None and len(run.list_snapshots()) >= CHECKPOINT_COUNT:
            pass
        try:
            reader = run.open_checkpoint(0) if reader is None else reader
        except epochstore.NotFoundError:
            continue
        finally:
            was_listed = any(entry.name.startswith("checkpoint-step0-") for entry in run.list_snapshots())
            assert_true(command.wait() == 0, "unexpected failure of `checkpoint keep`")
        steps = list_complete_steps(run)
        error = capture_refusal(lambda: run.pin_checkpoint(id=reader.id), epochstore.NotFoundError)
        assert_true(
            not was_listed or (0 in steps and error is None),
            f"step 0 was listed after its open, and is still open, but the run has only steps {steps}; "
            f"pinning it gives {error and describe_error(error)}",
        )
    return "no open checkpoint was deleted"


if __name__ == "__main__":
    run_case(check_behaviour, server_count=5)
