# `exit` and `rename` in a signal handler hung

**Found** by a model, in a test. The process never ended.

**Cause.** The sync at exit, and the commit before a rename, waited for locks of the interrupted call.

**Fix.** Thread-local flags mark a call in progress. The exit then reports unsynced writes and has the status 1, and the rename
fails with `EBUSY` if its source may have queued writes. A second test showed that a rename without the commit publishes an empty
file, and that the callback of a directory listing must not count as a call in progress.
A handler that interrupts the program's own `malloc` is still unsafe while writes are queued.

**Rejected.** Blocking signals delays them by a whole timeout. A sync on another thread needs the same locks.

**Cost.** That exit no longer syncs files that the interrupted call did not use. A writable MPI-IO open looks up the inode number.

**Tests.** exit_in_signal_handler_hangs, mpiio_rename_in_signal_handler, mpiio_signal_rename_skips_commit,
exit_in_list_callback_drops_writes.
