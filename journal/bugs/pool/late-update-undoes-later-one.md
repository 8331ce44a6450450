# A timed-out update undid later acknowledged calls

**Found by** a model's test that delays each request of a call beyond the client's timeout.

**Symptom.** A deletion of the snapshot `daily` timed out. The user repeated it and created a new `daily`, which the first request then deleted.
A late unpin let retention delete a checkpoint that was pinned again.

**Cause.** These updates named their subject without a version. Only the attempts of one call were ordered.

**Fix.** [Tickets order the updates of a subject](../../update-order.md).

**Tests.** Those of `leader/update_order.rs`, `late_update_does_not_undo_a_later_call`, and the case `delayed_deletion_removes_new_snapshot`.
