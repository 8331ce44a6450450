# Deletions starved a rollback

**Found by** a model, in a test.

**Symptom.** With 16 threads that deleted arrays, `roll_back` failed after 30 s.

**Cause.** A blocked `Prepare` went back to the client and reserved nothing, so a rollback had to find every group free at once. Meanwhile
the deletions had its other intents aborted.

**Fix.** Rollbacks have priority over destructions, and those over other commits. A leader keeps an entry that only lower priorities block,
refuses new conflicting intents, and logs it again when the old ones have ended. A lower priority can have it aborted only while its
coordinator has no attempt in progress, so a stopped client still blocks nobody for more than 250 ms.

**Rejected.** Priority by age: an abort replaces the commit id. A longer timeout for the higher priority: it fails under load, and lets a
stopped client block others for longer.

**Cost.** Array writes and deletions of a container wait for its rollback. Commits of equal priority, [except rollbacks](equal-rollbacks-abort-each-other.md), still rely on random backoff.

**Tests.** `a_rollback_passes_continual_destructions_in_one_attempt`, `a_write_aborts_a_destruction_whose_client_has_stopped`, and the cases
`rollback_starved_by_deletions` and `rollback_livelocks_with_deletions`.
