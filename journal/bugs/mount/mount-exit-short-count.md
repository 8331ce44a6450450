# When a mount ends, a stored write can return a short count

**Found by** a model, in a test. Fixed for SIGTERM, SIGINT and SIGHUP; open for other signals and `umount -f`.

**Symptom.** An append of 4 MiB returned 1,048,528, but the file grew by 4 MiB. A program that appends the remainder duplicates it.

**Cause.** A call's first request commits the whole buffer. If the mount ends before it has acknowledged the others, the kernel
returns the sum of the answered ones.

**Fix.** The exit waits up to 5 s for those requests, which need no pool. The limit is necessary because the kernel can end a
call without a message. The process then waits up to 2 s for its runtime's threads, one of which may be sending the last reply.

**Cost.** Appends fail with `ENOTCONN` from the signal on, like other writes. An exit during the copy of a buffer can take 2 s.

**Open.** After SIGKILL or `umount -f` no reply can be sent. Two changes were considered, and not implemented. A commit at the last
request would return a short count for bytes that are not stored. A commit per request would end the atomicity of a call.

**Tests.** The cases `mount_termination_returns_short_count` and, as an expected failure, `mount_kill_returns_short_count`. Both are races.
