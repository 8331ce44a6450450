# A delayed deletion overrode a later decision

**Found by** a model's test with a proxy that delays one request.

**Symptom.** A checkpoint was deleted after `checkpoint keep` had raised the count and listed it. A stalled restore deleted a checkpoint of the
container that another process had published. An earlier job deleted the base of a later job's open attempt.

**Cause.** The pool service trusted the count in the request. A restore's import applied retention although it keeps every checkpoint.

**Fix.** The [retention fence](../../retention-fence.md). A restore applies no retention.

**Tests.** `stored_retention_fence_skips_earlier_deletions`. Cases `delayed_retention_ignores_raised_count`, `delayed_retention_deletes_base` and
`delayed_restore_deletes_checkpoint`.
