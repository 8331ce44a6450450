# A long get gave up its lease

Found by a model, in a test.

**Symptom.** If the first request for the lease failed or took 5 s, `get` ran without one to its end.

**Cause.** The renewals started only after a successful first request.

**Fix.** The background task makes the first request too, and repeats it. The transfer still starts after at most 5 s.

**Rejected.** Failing without a lease would make reads depend on the pool service.

**Cost.** None. A lease that arrives after the epoch is reclaimed does not help, and the read fails.

**Tests.** Case `get_abandons_its_lease` refuses the first request. No test delays it.
