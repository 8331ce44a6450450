"""A read-only credential must get `PermissionDenied` when it deletes an incomplete attempt.

Promises: SE3, OB11, FM8 (every error has a documented cause). Fault: none. With CASE_CONTROL=1 the attempt is committed first.
"""

import epochstore
from support import IS_CONTROL, assert_true, capture_refusal, run_case


def check_behaviour(pool):
    owner = pool.open_run()
    writer = owner.begin_checkpoint(1)
    if IS_CONTROL:
        writer.commit()
    attempt_id = owner.list_checkpoints()[0].id
    run = epochstore.connect(pool.create_credential("run", "--read-only")).container("run")
    error = capture_refusal(lambda: run.delete_checkpoint(id=attempt_id), epochstore.Error)
    assert_true(isinstance(error, epochstore.PermissionDeniedError), f"expected PermissionDeniedError, got {error!r}")
    return "the deletion is denied"


if __name__ == "__main__":
    run_case(check_behaviour)
