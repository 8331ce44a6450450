# A `with` block was identified only by its thread

Found by a model, in a test of the fix that counted blocks per thread. All but the first symptom were its regressions.

**Symptom.** The owner's block ended without a commit or an error beside a suspended generator. A generator that left
its block in the owner's thread aborted the attempt. A handle that another thread pickled was not flushed, so its older
puts replaced the copy's. `start_commit` blocked for 5 s on a thread's block and then failed.

**Cause.** Exits, and the flush before a copy, looked only at the calling thread. The wait for threads ran in the caller.

**Fix.** Each block records its handle, calling code and thread. The owner's outermost block commits, or raises if an
inner one is suspended. Any open block makes a copy flush. A background commit waits for threads after its snapshot, as
it does for processes.

**Rejected.** A commit beside a suspended generator could lack its remaining puts.

**Cost.** A thread's exception after `start_commit` fails the commit only after 5 s.

**Tests.** `test_owner_block_raises_beside_a_suspended_generator`,
`test_background_commit_waits_for_the_block_of_a_thread`. Cases `owner_block_beside_generator_skips_commit`,
`block_left_in_owner_thread_aborts`, `worker_pickle_in_thread_skips_flush` and `start_commit_waits_for_thread_block`.
