# A rollback doubled the index memory

**Found** by a model, in a test.

**Symptom.** A rollback that changed nothing took a server from 0.9 to 2.29 times `index_memory`.

**Cause.** It hid every extent, and inserted a copy of each that the snapshot has.

**Fix.** Chunks that have not changed since the snapshot stay as they are. While the container has other intents in the group,
all are copied, because an intent can still change one below the rollback's epoch. Rollbacks in logs of earlier releases copy
all too.

Values and changed chunks are still copied, which took a server from 0.8 to over 1.3 times the limit. So each leader predicts the copies, and
refuses the rollback if they exceed its group's part of the unused limit and reserve. The parts of a server's groups add up to that memory, because a rollback
reaches all of them at once. Half is divided by size, so that one large directory can be rolled back, and half equally.

**Rejected.** Keeping values: conditions rely on their new epochs. Copying only the changed extents of a chunk would avoid most refusals and the stall of
a large rollback, but changes how stored logs replay. It was not built.

**Cost.** A rollback that copies the whole index is refused from about half to two thirds of the limit on. That includes the one that dates the files at the
end of a restore. One that fits still works at the limit.

**Tests.** `a_rollback_copies_no_unchanged_chunk`, and the cases `rollback_exceeds_index_memory`, `rollback_of_changed_chunks_exceeds_memory` and
`rollback_refused_at_index_limit`.
