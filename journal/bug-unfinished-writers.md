# A missing rank counted as finished

Found by a model, as a reviewer, and confirmed by a tester.

**Symptom.** A C rank died between a flush and its next put; the partial checkpoint committed, and retention deleted the
good one. A Python worker with two copies of a handle hid one that never started.

**Cause.** A flush was taken for the end of a rank's puts, and a handle for a process.

**Fix.** A flush before the close stores `Unclosed`, and a process's copies for further variables store `SharedProcess`. Either makes
the coverage rule stricter (`CoverageRule`). The MPI helper closes before it commits.

**Rejected.** No exact fix exists. A rank that died after a flush has stored the same as one that waits at a barrier,
and a correct process pool also has several copies per process. Requiring a close, or counting processes, would refuse
every commit of those documented programs. Still undetected: a death after a flush in a variable's first checkpoint or
in a continued incremental variable, variables that only the dead rank defines, and a Python worker that dies between
two puts outside a `with` block.

**Cost.** One more small write for a rank that flushes before it closes. A program whose sparse variables shrink must
close its handles before the commit.

**Regressions.** A second model, as a tester, found two in the first fix.

- A process pool with the documented writer count could not commit a sparse variable. A fill value now always exempts a
  variable from the `SharedProcess` rule, and copies of the same variable count as separate tasks. The rule therefore
  detects less: a writer count below the documented one can still hide a worker. A correct pool whose tasks write parts
  of different new variables without fill values is still refused, since it stores the same as the faulty job.
- Counting a sparse variable loaded all ranks' point lists. Above 131,072 scattered elements the commit now compares the
  directory's sums, in which overlapping puts count repeatedly. Growing overlap can therefore hide a loss there, and
  shrinking overlap needs a close.

**Tests.** `variable_may_lose_elements_only_if_all_ranks_have_closed`,
`test_copies_in_one_process_do_not_hide_a_missing_worker`, `test_process_pool_commits_partial_variables`. Cases
`rank_dies_after_flush`, `writer_count_counts_handles`, `process_pool_refuses_sparse_variable` and
`flushed_rank_commit_loads_all_points`.
