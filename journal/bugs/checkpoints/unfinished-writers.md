# A missing rank counted as finished

Found by a model, in a review, and confirmed in a test.

**Symptom.** A C rank died between a flush and its next put; the partial checkpoint committed, and retention deleted the
good one. A Python worker with two copies of a handle hid one that never started.

**Cause.** A flush was taken for the end of a rank's puts, and a handle for a process.

**Fix.** Every flush needs a later [close record](../../close-records.md), and the writer count is compared with their distinct ids.

**Rejected.** Two earlier fixes compared element counts with the previous checkpoint, and exempted fill values and copies of one
variable. Tests then lost parts of first checkpoints. A rank that died after a flush has stored the same as one that waits at a
barrier, and a process pool the same as a job with a missing worker. So every rule that commits their partial variables also
commits the faulty job's. Tests that committed partial variables after only a flush required that loss, and now close their ranks.
Release 0.5.0 accepted an unclosed rank if every element was written, for the MPI helper of 0.4.0. That lost overwrites.

**Tests.** `rank_that_has_written_every_element_must_close_after_its_last_flush`, `test_put_or_flush_does_not_count_a_worker`,
`test_copies_in_one_process_do_not_hide_a_missing_worker`. Cases `rank_dies_after_flush`, `rank_dies_before_overwrite`,
`first_checkpoint_commits_without_dead_rank`, `process_pool_refuses_sparse_variable` and `flushed_rank_commit_loads_overlapping_points`.
