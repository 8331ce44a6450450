# A commit was compared with the wrong checkpoints

Found by a model, in a test.

**Symptom.** With two concurrent commits and `keep_count=1`, a partial attempt committed and replaced the complete one.
After a checkpoint had become unreadable, a complete attempt with ghost cells failed.

**Cause.** The list of checkpoints predated the other commit, whose retention then deleted the only listed one. And the
earlier checkpoint was read before asking whether a comparison is needed.

**Fix.** A job verifies and promotes one candidate at a time; other jobs are fenced. If the compared checkpoint is
unreadable, complete variables pass, and incomplete ones still fail with its error.

**Rejected.** Listing again after a deletion misses a checkpoint that appears without one.

**Cost.** Concurrent commits of one job wait for each other's verification.

**Tests.** `partial_attempt_is_compared_with_a_concurrent_commit_that_ends_first`. Cases
`partial_commit_skips_coverage_after_retention` and `damaged_checkpoint_blocks_next_commit`.
