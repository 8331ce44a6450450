# The fault cases overloaded their host

**Found by** a CI run on a host whose other tenants took CPU time. Seven cases failed, and the retained part of the output named three.

**Cause.** `cases/run.py` kept 21 cases running on 32 cores, although one case can occupy them all. A repetition beside builds had
hundreds of runnable threads, and cases took up to 11 times as long as usual. `mount_rename_succeeds_twice`,
`retention_deletes_open_checkpoint` and `mount_many_closes_deadlock` then exceeded their timeouts.

**Fix.** Beyond three cases, the runner starts another only while the host has fewer runnable threads than cores. It repeats the
failures at the end of its output. No case's limit, workload or seed changed with this.

**Test.** The suite itself. The four unnamed failures were not identified.
