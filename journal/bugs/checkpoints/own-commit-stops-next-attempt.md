# A job's own commit stopped its next attempt

Found by a model, in a test.

**Symptom.** A beginning during a background commit failed with `Fenced`. After an outage right after a commit, every
incremental define of the next attempt timed out.

**Cause.** The beginning wrote with a token that it had copied before the commit raised the fence. The define waited for
a record whose cleanup had failed.

**Fix.** The beginning repeats its check for a takeover if its job's fence has changed. The define ignores records of
complete checkpoints.

**Rejected.** Retrying every `Fenced` could loop after a takeover.

**Cost.** One listing of snapshots per poll of a waiting define.

**Tests.** `own_commit_or_abort_does_not_fence_a_beginning`. Cases `own_background_commit_fences_beginning` and
`failed_cleanup_blocks_incremental_define`.
