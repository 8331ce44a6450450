# The mount outlasted SIGTERM and SIGKILL while it waited for its own request

**Found by** CI, in the case `mount_survives_termination_in_mapped_write`; the lookup by a model, by reading.

**Symptom.** During a `write` from a mapping of a mounted file, the mount still ran 40 s after SIGTERM. After SIGKILL its
process remained until its connection was aborted.

**Cause.** The exit waited for the whole copy of the caller's buffer, which with `MADV_RANDOM` takes a request per page:
10 s for 32 MiB. After SIGKILL nothing answered the copying thread's request. The kernel fails it only when `/dev/fuse` is
closed, and that thread shared the descriptor. The lookup of a new backing file waited in the same way.

**Fix.** Both run on a thread with an empty descriptor table, as reloads of a size did, now also before Linux 5.9. The exit
does not wait for a copy, and discards its result, so the write stays atomic. Notifications need `/dev/fuse`, so the exit
still waits for those; see [mount-deadlocks](mount-deadlocks.md).

**Cost.** A thread's start for each read of a caller's memory, and for each new backing file.

**Tests.** The cases `mount_exits_during_buffer_copy` and `mount_survives_kill_during_open`.

**Cases that asserted a speed.** `mount_many_closes_deadlock` allowed 60 s for 4,096 sequential opens and thread starts.
At a load average of 300, each 512 opens took 1 to 6 s without a trend, and the threads 4 to 15 s, about as long as with
`/dev/null`. `mount_rename_succeeds_twice` allowed 150 s for 1,000 renames. Both now limit the time without progress.
