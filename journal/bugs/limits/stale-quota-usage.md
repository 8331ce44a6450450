# A quota refused a write that fitted after a small deletion

**Found by** a model in a test.

**Symptom.** With 45% of a quota used and 5% then deleted, a write of 58% got `NoSpace` indefinitely.

**Cause.** The pool service publishes a usage only when its error exceeds an eighth of the distance from the limit. Holders and leaders
refused by that value, and nothing corrected it.

**Fix.** If a refused write is within that error, the leader that [collects the refusals](oversized-write-ends-window.md) has the exact sum published.
The client's retry then succeeds, and the history window stays.

**Rejected.** Admitting every write within the error, which would let a single writer exceed its quota.

**Cost.** The request `PublishUsage` is appended in wire and disk format 5. Such refusals add up to four entries per second and container to the pool service's log.

**Test.** The case `stale_usage_refuses_fitting_write`.
