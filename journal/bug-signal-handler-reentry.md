# `exit` and `rename` in a signal handler hung

**Found** by a model, as a tester. The process never ended.

**Cause.** The sync at exit, and the commit before a rename, waited for locks of the interrupted call.

**Fix.** Thread-local flags mark a call in progress. The exit then reports unsynced writes and has the status 1, and the rename
skips its commit. A handler that interrupts the program's own `malloc` is still unsafe while writes are queued.

**Rejected.** Blocking signals delays them by a whole timeout. A sync on another thread needs the same locks.

**Cost.** That exit no longer syncs files that the interrupted call did not use.

**Tests.** exit_in_signal_handler_hangs, mpiio_rename_in_signal_handler.
