# A slow checkpoint explains itself

**Problem.** `checkpoint list` had one duration. To find a slow host or server, an operator had to instrument the job and repeat it.

| question | choice | rejected |
|---|---|---|
| Where is a rank's timing stored? | In its flush record, which the snapshot keeps anyway: at most 129 bytes, in place of an unused flag. | A value of its own is another index entry per rank. The stream table is loaded by every reader. |
| Who finds the slowest ranks? | `checkpoint describe`, from all records. | A summary in the manifest costs the commit time, and fixes the count of rows. |
| Which server did a stripe wait for? | The one that failed, or else the last whose reply was pending. | The time of each reply. A stripe's task is woken by 3.5 of its 18 replies, so it does not know them. |
| How do concurrent waits count? | Each gets the time since the end of the previous one, so the sum is at most the elapsed time. | Whole durations, whose sum grows with the stripes in flight. |
| Which clock? | Each process's estimate of the pool time, in which the attempt's id and the snapshot's epoch count too. | The hosts' wall clocks can differ by more than a phase. |

**Limits.** The commit's verification and promotion follow its snapshot, so they cannot be stored in it. A failed attempt has no timeline, because its records are removed.
A slow client host shows only as late ranks with one host name: their waits spread over all servers.

**Test.** `describe_names_slow_writer` pauses a server during one writer's close.
