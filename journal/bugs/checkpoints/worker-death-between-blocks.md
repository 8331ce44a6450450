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
| The same refusal for Rust's `close` | Built first. It refused the simulator's ranks, which use that call's right to write again. `close_permanently` gives the protection, and C and Fortran always have it. |
| The worker's later put raises | It does not know whether the owner will use a shared commit, which is safe. |

**Limit.** If the kill precedes the second block, that one run still commits (`worker_dies_after_its_block`). This matters for a program whose second block is rare.

**Cost.** A process pool with a count above 1 must give 1, as the manual says. The NetCDF import now does, so it no longer survives a restart of the whole pool.
One appended variant of a stored record.

**Test.** `test_counted_worker_cannot_write_after_its_block`.
