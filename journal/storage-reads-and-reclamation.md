# Storage: reads and reclamation

Numbers are from the `throughput` example of `epochstore-storage`, on a 32-core virtual machine with one virtio disk that was
shared with compilers and tests. It reads every fragment (4 to 256 KiB, 62 KiB on average) once, in random order.

## Reads

`bench/disk_limit.sh` reads 5.3 to 6.4 GiB/s in 4 MiB requests. Fragments of 4 KiB reached 0.40 GiB/s, about 100,000 requests
per second. At 10 microseconds per request, unmerged reads of 62 KiB can reach only about 3 GiB/s, and that is what the first
version delivered. The reader therefore sorts its whole queue and merges neighbours, and the queue's length decides the result.

| 36 processes | GiB/s, each run |
|---|---|
| Queue bounded at 64 MiB, about a quarter of a process's fragments | 2.73, 3.01, 3.01, 2.96, 2.92 |
| Queue bounded at 32,768 requests, which take no buffer until they start (chosen) | 3.33, 4.72 |
| The same with `pread` instead of io_uring, on half the data | 2.70, 3.72 |

The first row was not measured alternately with the others. The second is 52% and 80% of the limit in the same run, so the target
of 85% is missed. It is also the best case, with all reads queued at once. With 1,000 processes it was 3.55 and 3.82 GiB/s. One
process with 256 reads queued reached 1.55 and 1.14 GiB/s with io_uring, against 0.62 and 0.28 with `pread`.

`restart-reads.md` continues this with the whole system.

Results are copied out of the huge pages. Handing out slices would save that copy, but a slow client could then pin 2 MiB for
each 4 KiB reply. Read-ahead was not tried: a fragment's neighbours belong to other ranks and are read at unrelated times.

## Reclamation

These choices come from reasoning and tests, not from comparative measurements.

- A checkpoint is written in one burst, so its segments die together and are reused without copying. While it is being deleted
  they look sparse for a moment. A segment is therefore compacted only if two passes, 5 s apart, find it under 40% live. The
  threshold rises to 70% and 90%, and the delay falls, as space runs out.
- A fragment that does not fit waits up to 2 s while compaction still has work. Without that wait, a writer that is faster than
  compaction would get `NoSpace` from a target that is 30% dead. A test overwrites a 64 MiB target at random, 70% full.
- Replica records are never refused. Deleting data needs log entries, so refusing them could leave a full pool full forever.
- Compaction finds a victim's live records in the in-memory index, not in its summary, which may be damaged. That scans the whole
  index, so one pass takes up to an eighth of the segments.
- A free segment's header is zeroed and synchronized before reuse. That costs two small operations per segment. Without them, a
  power loss could leave the old header and summary around new bytes.
- Readers pin a segment with a reference count that they take under the index lock. Checking a generation after the read would
  also work, but needs a retry loop.
