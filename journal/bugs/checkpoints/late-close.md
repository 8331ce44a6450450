# A live rank's late close lost the checkpoint

**Found** by a model's review, and reproduced with a proxy that delays one request by 8 s. With a timeout of 120 s, the commit failed after 5 s and freed the data.

**Cause.** The wait for the close of a rank that has flushed was a constant, below the 12 s after which a client replaces a silent connection. The wait for a thread's
`with` block used the same constant.

**Fix.** Both waits last for the committing client's timeout. They end at once when a failure is known: a flushed rank's failure report now passes the commit's fence,
as its close does, and a block that an exception leaves fails its handle.

**Cost.** A commit whose rank has died after a flush fails after the timeout, 30 s by default, instead of 5 s.

**Tests.** `delayed_close_fails_commit`, and `failure_of_a_flushed_rank_ends_the_wait_for_its_close`.
