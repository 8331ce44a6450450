# A forced unmount stored a part of a write twice

**Found by** a model, in a test.

**Symptom.** After `umount -f` during an append of 8 MiB, the file had the record and then 1 MiB from its middle. Without
`O_APPEND`, such a part of a 512 MiB write reappeared after another host's truncation, in 1 of 12 rounds.

**Cause.** The abort lets the caller return while the mount still serves a later request of its committed call. The mount
then found no call or another one, and committed the request as a new write. By reading, an abort during the first request
could commit only that request, or a buffer that the caller had reused.

**Fix.** After it has read the caller's system call and memory, the mount polls `/dev/fuse`, and commits nothing if the
connection has ended. The kernel marks the connection before it releases any caller.

**Cost.** One `poll` for each commit of a write.

**Test.** The case `mount_forced_unmount_tears_write`. It is a race, and has only appends.
