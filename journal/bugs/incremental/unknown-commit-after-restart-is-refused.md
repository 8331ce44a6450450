# A restarted job cannot continue from a first commit with an unknown outcome

**Found** by a model, in a test. A job opened step 1. Its commit of step 2 reported `OutcomeUnknown`, but the step was complete. Step 3 got `InvalidArgument`.
Without a restart, the same happens with a retention of 1 if step 3 is aborted and begun again. [An earlier fix](unknown-commit-refuses-next-step.md) covers neither.

**Cause.** `Lineage` [does not record that commit](deleted-unknown-commit-is-skipped.md). `opened` still holds step 1, so `choose_base` returns `AmbiguousBase`.
With a retention of 1, `committed` is still the deleted step 1, so `is_current_deleted` is true.

**Fix.** Such a commit becomes the [job's position](../../job-position.md).

**Test.** `unknown_commit_outcome_moves_position` on a pool, and `seeded_sequences_match_the_model` without I/O.
