# A beginning that reported no change had fenced the running job

Found by a model, in a test.

**Symptom.** A second job's `begin_checkpoint` failed with `Unavailable`, and the first job's next checkpoint with `Fenced`.

**Cause.** Three steps after the draw of the serial number returned their errors unchanged, as did one in the deletion of an
attempt.

**Fix.** They report `OutcomeUnknown`.

A later test found the same in an import and a copy, also after their commit. They now report it from their takeover on (`unavailable_import_fences_job`).

**Rejected.** Undoing the draw needs the pool that has just failed to answer.

**Cost.** None.

**Tests.** Case `unavailable_beginning_fences_job`. Its first version paused the service's leader and did not always fail;
this one ends the quorum. With the fix, none of its calls is `Unavailable`, so it asserts nothing.
`failed_beginning_reports_its_fence` requires both outcomes: `OutcomeUnknown` with a fence, and `Unavailable` without one. Both cases
fail with the fix undone.
