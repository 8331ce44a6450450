# A commit that completes while the model computes

**Problem.** A put returned after its copy, but `epochstore_mpi_commit` blocked for the whole transfer, and `start_commit` needed all other ranks to have
closed. A model had to guess when to commit, and a crash before then lost a checkpoint that was already stored.

**Decision.** Each writer stores its [close record](close-records.md) in the background. The process that began the attempt polls those, and runs the
ordinary commit once the writer count is reached. So the rules of a commit are unchanged, and a poll that errs can only start it too late, or make it fail.

| question | choice | rejected |
|---|---|---|
| Who starts the commit? | The first process. It has the job's position and the attempt's history. | The last writer, which needs a counter that all ranks update. MPI from a background thread, which needs `MPI_THREAD_MULTIPLE`. |
| Which closes count? | Permanent ones. | The end of a Python `with` block. A process pool's worker may have further tasks, and the commit would start without them. |
| How often does it poll? | After a sixteenth of the time so far. A poll lists one prefix per group, and reads only new records. Failures share that prefix. | A fixed interval is either a large part of a small checkpoint, or a load on 512 groups during a long one. |
| How does a rank learn the result? | With MPI, by a broadcast. Otherwise from a stored result, which it polls only once it asks. | The snapshot alone has no reason for a failure, and retention can delete it. It remains the fallback after the first process's death. |
| Is the MPI test collective? | Yes, so all ranks take the same branch. | Local polls: 40,000 ranks would read one key, and see the end in different steps. |
| A new call, or `start_commit`? | A new one. | Programs rely on `start_commit` to fail when a writer is missing. |

**A race.** The commit can raise its fence as soon as the last close is stored, which can be before that rank has its reply. A repetition of the close is
then refused with `Fenced`. So such a rank looks for its own close, in the latest state and then in the snapshot. That also tells it from a writer beyond
the count, which must not be told that its data is in the checkpoint. This was found by reasoning, and no test forces it.

**Faults that testing found.** Each has a case that failed before its fix.

| fault | cause | fix | case |
|---|---|---|---|
| A put through a copy lost to the first process's earlier put. | That process had started the commit before it made the copy, so its puts had the highest possible ticket. | It draws a ticket in a shared commit, and Python still flushes it before a copy. | `export_after_shared_commit_start` |
| Such a copy did not find the first process's variables. | A closed handle publishes nothing. | The start publishes if no export has. | the same |
| An MPI job waited forever, with all ranks alive. | A rank that the pool refuses cannot store its failure. | Each test, and a wait once per second, passes it to rank 0 by a reduction. A report that gets `NoSpace` is now repeated too. | `mpi_rank_cannot_report_failure` |
| Without MPI, a rank that the pool refuses waited forever itself, so its process never ended the job. | Its wait returned only the commit's result. | It returns the denial at once. | `shared_commit_rank_cannot_report_failure` |
| Writers polled forever after an outage had failed the commit. | The result and the abort got 1 s, so the attempt stayed open. | The result's write is repeated in the background. | `shared_commit_fails_during_outage` |

**Limits.** A rank that cannot reach the pool repeats its failure report only while its process lives. Without MPI, a refused rank is a missing one to the others.
The only trace that a read-only credential can leave is a lease. Failing a commit on that would give readers power over writers, or need a secret in the handle,
and would not cover a revoked credential or one of another container.

## Blocked time

One attached C rank defined and put 400 variables with `all_ranks_define` and default buffers, and then computed until the commit ended. It and its
background thread had one core, and 6 servers on tmpfs had two others. The build was optimized, without LTO. The host's load was about 150, so
elapsed times are upper bounds. The ranges are in ms, over three runs, with two checkpoints each at 200 MiB.

| | 200 MiB, random | 200 MiB, smooth floats | 3 GB, random |
|---|---|---|---|
| `memcpy` into touched pages | 17-20 | 15-23 | 216-377 |
| `memcpy` into new pages | 112-137 | 104-135 | 1,747-2,265 |
| blocked in defines, puts and the start | 112-238 | 72-228 | 2,086-3,055 |
| the caller's processor time in those | 22-83 | 21-99 | 322-656 |
| the start alone | 0.1 or less | 0.1 or less | 0.1 or less |
| until the commit's end | 296-449 | 590-779 | 2,183-3,278 |
| the background thread's processor time | 166-199 | 275-352 | 1,629-2,451 |
| computation lost after the start | 9-135 | 186-285 | 15-83 |

The `memcpy` of 3 GB is scaled from 512 MiB.

The target is twice a `memcpy` plus 50 ms, for data that fits the buffer. **It is met against a copy into new pages, and missed against one into touched
pages**, where it is about 90 ms. The background thread starts at the first put and shares the core, the buffers are new for each checkpoint, and a put
can [wait for a sent block](write-buffer.md) instead of touching a new one. These causes were not separated. With a second core that the rank shared with servers, it blocked
for 69 to 353 ms.

A rank with 3 GB blocks for over 90% of its transfer, because a handle buffers 256 MiB. Hiding that needs a larger `put_buffer_bytes`, or zero-copy puts.
On a shared core the background thread takes 0.6 to 1.0 s per GiB of random bytes from the model, and 1.4 to 1.8 s per GiB of these floats. While it
runs, the computation gets 52 to 90% of the core.

**Tests.** The case `shared_commit_under_faults`, the MPI tests in C and Fortran, and about half of the simulator's commits that have no late rank.
