# Deleted data filled a quota

**Found by** a model in a test.

**Symptom.** After 56% of a quota was written and deleted, the same write got `NoSpace` until the history window ended.

**Cause.** Only the used fraction of the quota ended a window early. A refusal had no effect.

**Fix.** A leader that refuses a write asks for an urgent horizon, and closes the current epoch so that its next request covers all groups.
A holder that refuses a store has a leader do so, by `EndHistoryWindow`. The client's retries of 5 s then succeed.

**Rejected.** Holders asking for a horizon at their clock's time, which no group has closed.

**Cost.** A refused write ended the history window even if it did not fit afterwards, until [a later fix](oversized-write-ends-window.md).
If reclamation takes over 5 s, the first write still fails. A full disk answers `ReclaimingSpace` meanwhile, but a quota's refusal would need
the state of every group. That was not built.

**Tests.** The case `deleted_data_fills_quota`.
