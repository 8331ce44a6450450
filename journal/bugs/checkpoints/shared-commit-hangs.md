# Shared commits hung or were refused

**Found** by a model's tests of the clients.

| fault | cause | fix | test |
|---|---|---|---|
| An MPI job hung in its next beginning if a rank could not store its failure. | Only the helper's wait passed failures on. | Before a beginning, rank 0 broadcasts the id of a commit that lacks a writer, and the ranks pass on their failures once per second. A list of handles in the helper would need a lock, and miss commits that the program starts itself. | `mpi_beginning_waits_for_failed_rank` |
| An exception in the owner's `with` block left the commit pending. | The exit took a started commit for one that has all writers. | It aborts a shared commit. | `exception_leaves_shared_commit_pending` |
| A process's second handle was still writing when the commit started. | The first permanent close counts the process. | The handles of a process form a `HandleGroup`, and one closes the streams of the others before it is counted. Polling for open streams in the owner would read every flush record twice. | `shared_commit_ignores_second_handle` |
| A Rust writer's return from `main` cancelled its close. | Only the owner's handles delayed the drop of the runtime. | Attached handles do too. | `rust_exit_cancels_background_close` |
| A wait never ended after a restore. | The polls repeated every `Unavailable`, also the refusal of a discarded history. | They return an error that still quotes that refusal after a whole timeout. The refusal reaches them as text within a connection's failure, so one constant both builds and identifies it. | `mpi_wait_hangs_after_restore` |
| After one rank's failure, the others' puts raised `Fenced` without the cause. | The abort's fence has no message. | A fenced writer reads the stored result once, and returns its failure. | `test_put_after_a_failed_shared_commit_names_the_cause` |

A writer whose put or close fails now stores that failure at once, so the commit no longer waits for it to start.

**Cost.** One broadcast of 8 bytes per MPI beginning.

**Not fixed.** A rank that is killed leaves the same records as one that is suspended or still computing, and no attempt expires. So its commit stays pending until
a wait's timeout and an abort (`shared_commit_waits_for_dead_rank`). Rank 0's close and exit are not collective, so they cannot learn of a failure that the pool has not stored.
A rank that has closed its handle no longer has a failure to pass on (`mpi_wait_ignores_closed_refused_rank`).
