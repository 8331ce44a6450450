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
| The commit of a killed rank stayed pending. | The pool has the same records of a suspended rank. | A rank in the owner's process id namespace registers its process id with each stream. The owner fails the commit if such a process has ended and no close covers its stream, because no commit can then succeed. | `shared_commit_waits_for_dead_rank`, `shared_commit_outlasts_live_and_finished_ranks` |
| An MPI wait stayed pending if the refused rank had closed its handle. | The failure went with the handle. | The process keeps the last 64 failed closes, and the helper looks them up by the attempt's id. | `mpi_wait_ignores_closed_refused_rank` |

A writer whose put or close fails now stores that failure at once, so the commit no longer waits for it to start.

**Cost.** One broadcast of 8 bytes per MPI beginning. One more value in the registration of each rank on the owner's host, and one listing per group every 2 s of a wait.

**Not fixed.** A rank that dies on another host, or before its first call, leaves the commit pending until a wait's timeout and an abort
(`shared_commit_waits_for_dead_remote_rank`). A launcher ends such an MPI job by itself. A heartbeat cannot tell that rank from a suspended one, and no attempt expires. A server could
report that the rank's kernel has closed its connection, but a lost host closes nothing, and a proxy's restart would fail a live job; that was not built.
Rank 0's close and exit are not collective, so they cannot learn of a failure that the pool has not stored.
