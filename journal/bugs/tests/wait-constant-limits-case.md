# The timeout of one wait was also the timeout of the whole case

**Found by** a model's run of the cases on a loaded host.

**Symptom and cause.** The runner ended `shared_commit_rank_cannot_report_failure` after 10 s. It reads a case's `TIMEOUT_SECONDS` as the
limit of the whole case, including the start of the pool. Four cases used that name for the timeout of one wait, which could thus never expire.

**Fix.** Their constant is `WAIT_SECONDS`, with the same value, and the cases have the runner's default timeout.

**Cost.** None.

**Tests.** That case, `shared_commit_under_faults`, `shared_commit_fails_during_outage` and `xarray_assignments_starve_append`.
