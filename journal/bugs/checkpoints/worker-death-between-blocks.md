# A counted worker could die between two blocks unnoticed

**Found** by a model that killed Python workers at random times. With an exact writer count, 5 of 133 incomplete attempts committed.

**Cause.** The exit of a `with` block counts its process as finished, and the process could write again. After a death between two blocks, the pool has the records of
a correct worker with one block.

**Fix.** No rule on those records can tell the two apart, so the program that can be in that state is refused. A process that writes after a close has counted it stores
`WriterState::Reopened`, and a commit with a writer count above 1 then fails and names the remedies. So such a program fails in its first run without a fault, instead
of losing data in a rare one. A block around the others protects them, also that of another copy. A shared commit counts only permanent closes, and permits any blocks.

| option | why it was rejected |
|---|---|
| Only `close()` counts | It breaks the manual's worker with one block, and every process pool. |
| A worker confirms at its exit, or answers the commit while it lives | Every worker would poll, each commit would wait for the slowest poll, and a correct worker that ends with `os._exit` or is terminated by its pool would fail it. |
| A worker confirms only at its exit, and the owner refuses one on its host that has ended without that | Tried with `atexit` and `multiprocessing`'s finalizers. Of 22 correct workers of `with multiprocessing.Pool(4)`, 5 never confirmed, because the pool terminates them. |
| The same refusal for Rust's `close` | Built first. It refused the simulator's ranks, which use that call's right to write again. `close_permanently` gives the protection, and C and Fortran always have it. |
| A reopened writer only makes the commit require every element | A run in which no worker reaches its second block would skip that check. Omitting the count always applies it, so the error recommends that. |
| The worker's later put raises | It does not know whether the owner will use a shared commit, which is safe. |

**Limit.** If the kill precedes the second block, that one run still commits (`worker_dies_after_its_block`). This matters for a program whose second block is rare.
No library can refuse it. Until the kill, that worker runs the same library calls as the manual's worker with one block, and a process pool ends that one
with a signal too. They differ only in code that never ran.
A repetition killed one of 1 or 3 workers, each with four handles, at random times:

| the worker's program | incomplete commits in 0.6.0 | with the refusal | refusals without a kill |
|---|---|---|---|
| four blocks in sequence | 23 of 41 | 3 of 36, all with one worker | 16 of 16 |
| one thread with a block, three without, and a final `close()` | 3 of 44 | 0 of 36 | 11 of 16 |
| threads within one block, threads without blocks and a final `close()`, or a shared commit | 0 of 118 | 0 of 92 | 0 of 63 |

**Cost.** A process pool with a count above 1 must omit it, or give 1 for partial variables, as the manual says. Whether a worker whose threads have blocks of their own
is refused depends on their timing, so it needs a block around them too.
One appended variant of a stored record.

**Corrections.** The error first recommended a count of 1, which detects neither a missing worker nor a missing element. The NetCDF import took that count, and so failed
after any restart of the whole pool. Each of its workers now has one block around its batches. A block that ended during another copy's put counted the process, but
did not enable the refusal, because only its own handle knew of the count.

**Tests.** `test_counted_worker_cannot_write_after_its_block`, `test_block_that_ends_during_another_copys_put_counts_the_worker` and `import_survives_pool_restart`.
