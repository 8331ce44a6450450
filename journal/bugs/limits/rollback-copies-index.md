# A rollback doubled the index memory

**Found** by a model, in a test.

**Symptom.** A rollback that changed nothing took a server from 0.9 to 2.29 times `index_memory`.

**Cause.** It hid every extent, and inserted a copy of each that the snapshot has.

**Fix.** Chunks that have not changed since the snapshot stay as they are. While the container has other intents in the group,
all are copied, because an intent can still change one below the rollback's epoch. Rollbacks in logs of earlier releases copy
all too.

**Rejected.** Refusing a large rollback: 0.4.0 promises that one works at the limit. Keeping values: conditions rely on their
new epochs.

**Cost.** None. Values and changed chunks are still copied, so a rollback of those can exceed the reserve.

**Tests.** `a_rollback_copies_no_unchanged_chunk`, and the case `rollback_exceeds_index_memory`.
The case `rollback_of_changed_chunks_exceeds_memory` is expected to fail.
