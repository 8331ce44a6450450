# A worker that dies before its first call is not detected (open)

**Found** by a model, as a tester. A run's first checkpoint committed, with zeros for that worker's part.

**Cause.** Coverage is required only if the latest checkpoint had it.

**Open.** Without `writer_count`, the pool gets the same requests as from a correct program with a partly written variable, so it cannot refuse one
and accept the other. The case `unstarted_worker_commits_zeros` is expected to fail.

Its library calls are those of the README's example, which writes 8 of 64 planes in a first checkpoint. The worker makes none, so only the
program knows that it should have written.

| rule | why it is rejected |
|---|---|
| Require every element in a first checkpoint. | It refuses that example. |
| Expect a writer for each fork or pickle. | It refuses that example beside a process pool with an idle worker. It misses a handle that is exported once and broadcast. |
| Check the exit status of child processes. | The program has already collected it, and workers can be on other hosts. |
