# A long append starved beside short ones

**Found by** a model's test of appends from three mounts.

**Symptom.** An append of 192 MiB failed after 31 s while two hosts each appended a line every 50 ms.

**Cause.** An append commits only if no other has since it read the size. Each attempt transferred all its bytes, and so always lost.

**Open.** Two versions of a reservation were built, and then removed. After a conflict, a long append put one in the append key, and the others waited. The append then took 1.3 s.

| version | a model's test of P6 found |
|---|---|
| It lasts four times as long as the lost attempt, up to a timeout. | An append of one line waited 12.2 s for a paused process. |
| It is renewed every 250 ms, and ends 2.5 s after the last renewal. | That wait fell to 2.5 s. But short appends still waited for a running transfer: 8 s for 64 MiB at 100 Mbit/s. |

A reservation is a lock, and a client that waits for another's write is the worse fault. Reserving the byte range by extending the file was rejected too: readers would see zeros, for good if the writer died.
A fix without waiting must store the stripes once, and repeat only the commit with another offset. Their extents are divided by chunk, which depends on that offset. That was not tried.

**Test.** `mount_long_append_starves`, which is expected to fail.
