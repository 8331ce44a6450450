# A missing rank counted as finished

Found by a model, as a reviewer, and confirmed by a tester.

**Symptom.** A C rank died between a flush and its next put; the partial checkpoint committed, and retention deleted the
good one. A Python worker with two copies of a handle hid one that never started.

**Cause.** A flush was taken for the end of a rank's puts, and a handle for a process.

**Fix.** A flush before the close stores `Unclosed`, and a process's further copies store `SharedProcess`. If a handle is
unclosed, or only such copies reach the writer count, the attempt must itself write every element of every variable, including
the latest checkpoint's variables (`verify_full_coverage`). The MPI helper closes before it commits.

**Rejected.** Two earlier fixes compared element counts with the previous checkpoint, and exempted fill values and copies of one
variable. Testers then lost parts of first checkpoints. A rank that died after a flush has stored the same as one that waits at a
barrier, and a process pool the same as a job with a missing worker. So every rule that commits their partial variables also
commits the faulty job's. Tests that committed partial variables after only a flush required that loss, and now close their ranks.
Always requiring a close would stop every program that was built with the MPI helper of 0.4.0.

**Open.** A rank that dies after a flush is not detected if it would only have overwritten elements, or added new variables or
attributes (`rank_dies_before_overwrite`). A Python worker outside a `with` block counts as finished after each put.

**Cost.** One more small write for a rank that flushes before it closes. A program with partial, omitted or continued incremental
variables must close its handles before the commit, and its writer count must count processes.

**Tests.** `variable_may_lose_elements_only_if_all_ranks_have_closed`,
`unclosed_rank_cannot_omit_a_variable_or_continue_an_incremental_one`,
`test_copies_in_one_process_do_not_hide_a_missing_worker`, `test_process_pool_commits_partial_variables`. Cases
`rank_dies_after_flush`, `first_checkpoint_commits_without_dead_rank`, `writer_count_counts_handles`,
`second_copy_hides_missing_worker`, `process_pool_refuses_sparse_variable` and `flushed_rank_commit_loads_all_points`.

**Open regression.** With an unclosed rank, proving that overlapping scattered puts are complete loads all their lists
(`flushed_rank_commit_loads_overlapping_points`). Accepting an unchanged decomposition instead would again commit without a dead rank's new elements.
