# A worker that dies before its first call was not detected

**Found** by a model, in a test. A run's first checkpoint committed, with zeros for that worker's part.

**Cause.** Coverage is required only if the latest checkpoint had it.

With a fill value it affected any checkpoint, and retention then deleted the complete one.

**Fix.** An attempt that was shared without a writer count must [write every element](../../close-records.md). The README's example,
which writes 8 of 64 planes, shares nothing and still commits.

**Tests.** `unstarted_worker_commits_zeros`, `test_unstarted_worker_does_not_replace_a_complete_checkpoint`.

| rule | why it is rejected |
|---|---|
| Require every element in a first checkpoint. | It refuses that example. |
| Expect a writer for each fork or pickle. | It refuses that example beside a process pool with an idle worker. It misses a handle that is exported once and broadcast. |
| Check the exit status of child processes. | The program has already collected it, and workers can be on other hosts. |
