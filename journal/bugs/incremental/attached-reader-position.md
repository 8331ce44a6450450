# A restart through an attached reader did not move the job's position

**Found by** a model's test of MPI jobs that use two communicators.

**Symptom.** All ranks opened step 10 of 10 and 20, and began step 25 on a communicator with another rank 0. The unwritten elements of its
incremental variable came from step 20. A Python process that read a pickled checkpoint did the same.

**Cause.** Only `Run::open_checkpoint` recorded an open. The other processes' runs had no position, which means the latest checkpoint.

**Fix.** `Run::attach_reader`, which C and Fortran use, records the open. That alone would refuse a correct job whose root changes later, because the
new root would stay at the restart. So an attempt from `Run::attach_writer` counts as the job's commit unless it is listed as incomplete at the next beginning.
At first it had to be complete, so a new root silently continued an older checkpoint if the job's last one had been deleted.

A pickled checkpoint has no run. The process remembers those that it has used, and a job without a position counts them as opened. Those that the process
has opened itself do not count: a second run handle must leave the position as it is, and mpi4py's broadcast returns a copy on the root too.
A forked child inherited those exemptions, and so continued from the latest checkpoint. It now forgets them.

A pool's worker that continued one pickled checkpoint per task, each through a new run handle, counted all of them, and its second commit failed. Now a use after a commit of the
process to that run replaces the uses before the attempt. Forgetting them at the commit itself would let a further handle continue from the latest checkpoint unnoticed.

A model's test of that fix found a wrong result: only the first use of a copy was recorded. A worker that read a copy again after its commit, and also a new copy of another
checkpoint, silently continued from the latter. Every read through a copy after the start of the commit now counts, for one dictionary lookup.

A process that gets the values by other means, such as a broadcast of arrays, cannot learn of the restart. It must name the base.

**Tests.** Cases `mpi_open_on_other_root_loses_position`, `unpickled_restart_loses_position`, `mpi_changed_root_keeps_position`, `mpi_changed_root_skips_deleted_position`,
`mpi_changed_root_ignores_aborted_attempt`, `forked_worker_ignores_pickled_restart`, `worker_reuses_pickled_restart` and `worker_rereads_kept_pickled_restart`;
`test_only_a_commit_ends_the_use_of_a_pickled_checkpoint`.
