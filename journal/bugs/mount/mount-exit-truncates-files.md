# An exiting mount refuses writes but still truncates files (open)

**Found** by a model, as a tester. Beside large writes, a loop rewrote files through a directory descriptor and continued after errors. SIGTERM left up to 7 of them empty.
Every failed write reported its error. This is a regression of [an earlier fix](mount-exit-modification-time.md), before which at most one was empty.

**Cause.** `stop_writes` refuses only `commit_write`. `O_TRUNC` succeeds for as long as the exit waits.

**Fix.** None was tried. The mount could also refuse truncations once `write_commit_lock` has stopped.

**Test.** None. The reproduction needs SIGTERM to arrive during large writes, so it depends on the host's speed.
