# The writer count took one process for two, or for none

**Found** by a model, in a test of [the rule for unfinished writers](unfinished-writers.md).

**Symptoms.** An mpi4py job committed without one rank, because `bcast` returns a copy on its root too. A complete attempt was
refused if a worker's first copy had only opened a variable.

**Cause.** The first copy that a process attached stood for that process. The owner took no part, and that copy need not flush.

**Fix.** A process's copies close with one writer id, and those in the owner's process with none.

**Tests.** The cases `owner_copy_hides_missing_worker` and `unflushed_first_copy_refuses_commit`.
