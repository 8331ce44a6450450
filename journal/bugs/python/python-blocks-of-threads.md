# One thread's `with` block changed the calls of others

Found by a model, in a test.

**Symptom.** The owner's block ended without a commit while a thread was in its own. A worker's put returned unflushed
beside another thread's block.

**Cause.** Blocks were counted per handle.

**Fix.** They are counted per thread. A commit gives other threads 5 s to leave theirs, as it does processes, and then
fails.

**Rejected.** An unbounded wait deadlocks if the thread waits for the commit.

**Cost.** A worker's threads flush each put unless they enter a block themselves.

**Tests.** `test_commit_waits_for_the_block_of_a_thread`. Cases `owner_block_exits_without_commit` and
`worker_put_beside_block_not_durable`.
