# A quota counted a write against itself

**Found by** a model, in a test.

**Symptom.** A retried write of 144 MiB into an empty quota of 192 MiB failed with `NoSpace`.

**Cause.** The coordinator adds all parts to the usage at each attempt, and the usage already had the first attempt's intents.

**Fix.** Usage excludes intents, and the retry of a logged commit is not charged again. A further test showed that prepared
writes then counted nowhere, so that a quota for 8 writes accepted 54 (`quota_ignores_prepared_writes`). A leader now counts its
unapplied commits and its intents against its share. Counting only the coordinator's did not help, because each group admits its own part.

**Cost.** A cross-group write counts from its commit, a few milliseconds later.

**Tests.** `a_retry_is_not_charged_for_its_own_intents`, and the cases `quota_counts_own_intents` and `quota_refuses_retry_after_failover`.
