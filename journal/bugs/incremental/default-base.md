# An attempt's base was guessed, refused or deleted

Found by a model, in a test.

**Symptom.** Incremental variables silently continued from another checkpoint after two opens, or after the deletion of
a repeated step. A beginning deleted its default base. Valid bases were refused after reordered commits, and during
their own commit.

**Cause.** The default counted as certain if it was among the opened checkpoints. The check for deletion omitted equal
steps. Retention exempted only named bases. The job's last checkpoint was the one that ended last. A named base was
looked up before the wait for commits.

**Fix.** Several opens or a deleted equal step require a named base. Retention at a beginning exempts the default base,
and the opened checkpoints if one must be named. The last checkpoint is the one that began last. A named base waits for
running commits.

**Rejected.** Taking the last opened checkpoint is wrong for a job that inspects another after its restart.

**Cost.** A job with incremental variables that opens several checkpoints must name its base.

**Tests.** Cases `two_opened_checkpoints_choose_default_base`, `repeated_step_after_deleted_base`,
`beginning_deletes_default_base`, `reordered_commits_refuse_incremental_variable` and
`named_base_during_background_commit`.
