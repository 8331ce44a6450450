# Repeated rollbacks kept an abort from returning

**Found** by a model, in a test. Beside a loop of rollbacks, `abort` with a timeout of 3 s was still pending after 25 s.

**Cause.** A rollback can restore an attempt's data, so the removal starts again if the attempt's record has changed. That loop had no timeout.

**Fix.** It backs off and ends at the client's timeout, like other conditional commits. `abort` then fails with `OutcomeUnknown`. The record
stays, so the next beginning removes the data. A deletion of an attempt and the cleanups of a beginning and a commit use the same loop.

**Test.** The case `abort_starved_by_rollbacks`.
