# An exiting mount refused writes but still truncated files

**Found** by a model, in a test. Beside large writes, a loop rewrote files through a directory descriptor and continued after errors. SIGTERM left up to 7 of them empty.
Every failed write reported its error. This is a regression of [an earlier fix](mount-exit-modification-time.md), before which at most one was empty.

**Cause.** Only `commit_write` took the exit's guard, so `O_TRUNC` succeeded for as long as the exit waited.

**Fix.** `run_change`, which runs every call that changes the pool, takes the guard. The refusals begin before the mount is detached.

**Test.** The case `mount_exit_truncates_files`, in which paused servers prolong the exit.
