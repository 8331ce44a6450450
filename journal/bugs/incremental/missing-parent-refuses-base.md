# Going back was refused although nothing was deleted

**Found** by a model, in a test, as a regression of [stored parents](deleted-base-after-restart.md). A restarted job had to name
a base that existed.

**Cause.** A checkpoint stored no parent if it committed before an older attempt, or if its base was uncertain. That counted as a deletion.

**Fix.** The first keeps its parent, and its committed predecessors are further parents. The second stores its possible bases. The
search follows all of them.

**Cost.** One more value in a checkpoint with an uncertain base, under a new key of disk format 5. Going back reads each ancestor's
whole history record.

**Tests.** Case `missing_parent_refuses_existing_base`; `test_base_is_found_behind_*`.
