# Pins, deletions and retention acted on an old listing

Found by a model, in a review and in a test.

**Symptom.** A pin or unpin that raced with a deletion brought the checkpoint back. Retention deleted a checkpoint that
a reader had just opened.

**Cause.** The client checked a listing, and then sent an unconditional request.

**Fix.** The pool service checks and applies each change in one log entry, the appended request `ChangeCheckpoint`.
Since 0.7.0 a [fence](../../retention-fence.md) orders the deletions with the setting.

**Rejected.** Checking again afterwards lets both calls undo themselves. Making the existing requests conditional would
change the replay of older logs.

**Tests.** `exactly_one_of_a_pin_and_a_deletion_succeeds`,
`retention_keeps_a_checkpoint_that_is_opened_after_its_listing`. Cases `pin_recreates_deleted_checkpoint` and
`retention_deletes_open_checkpoint`.
