# A long append starved beside short ones

**Found by** a model's test of appends from three mounts.

**Symptom.** An append of 192 MiB failed after 31 s while two hosts each appended a line every 50 ms.

**Cause.** An append commits only if no other has since it read the size. Each attempt transferred all its bytes, and so always lost.

**Fix.** After a conflict, an append of at least 256 KiB puts a reservation in the append key. That commit is as short as its competitors. The others
wait until the key changes or the reservation expires, after four times the duration of the lost attempt, at most one timeout, and [2.5 s after its last renewal](../files/paused-reservation-blocks-appends.md). That wait does not count towards their own timeout.
The conditions of the commits are unchanged, so an early expiry costs only an attempt.

Reserving the byte range by extending the file was rejected: readers would see zeros, for good if the writer died.

**Cost.** One more commit per contended long append, during which short ones wait. After its failure they wait for the expiry, and once more if a rollback or a restore gives that value a new epoch.

**Tests.** `mount_long_append_starves` and `killed_long_append_blocks_others`.
