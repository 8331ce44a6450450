# Review of files, the mount and MPI-IO

A model-labelled review of the changes since fbaf202, by a model that did not write them. It read the code, probed two
mounts with directed and random calls, and extended the audit. The host had 32 cores and a load average of 100 to 200.

## Faults that were fixed

| fault | how it was found | fix |
|---|---|---|
| A file that only grows returned zeros on another mount after a size of 4,096 N + 1. The mount raises the kernel's size by storing the last byte, and the kernel pads a page whose only byte is stored. | An existing test failed once, with nine zeros and one data byte. The first guess, a race with truncation, was not reproduced in over a million reads. A directed test failed at once. | Every announced size counts as the start of padding. |
| After a completed truncation, a read failed with `ESTALE` or was short. Size events were suspended for only 100 ms beyond the kernel's second request. | 8 threads with random calls on their own files: 16 times in 2,156 calls | The suspension lasts until that request ends, up to 1.3 s: 2 times in 4,243 calls. Dropping the partly filled last page did not end them alone. |
| Pages that a private mapping or `posix_fadvise` read through a writable descriptor never expired. | reading | A read without a lock owner counts as a read of pages. |
| `sendfile` ended at an old size, even after `fsync`. | probe | A sync updates the size of a read-only descriptor. |
| A C program that returned from `main` without a close lost its writes with the status 0. So did Python with a daemon thread. | reading; probe | The exit syncs them. |
| In Python, a failed append raised once, and the next `flush` succeeded. A transaction published a file whose close had failed. A finalizer discarded the error. | reading, then tests | The file keeps its error. |
| A rename preceded buffered appends, the writes of another file system object, and those of an open MPI file. | reading, then tests | It follows all writes of the process. |
| `copy`, `get` and `put` took an existing `a[1]` for a pattern. A recursive `copy` skipped missing sources. | reading, then tests | Literal names; an error. |
| An open for appending failed with `ESTALE` during a removal. | the audit, in 29 of 1,399 opens | The open succeeds, as in other modes. |
| PnetCDF 1.12 passes `CONTAINER/PATH` to POSIX calls, which can find and truncate a local file. | its source | It gets the name with the suffix `/.`, under which no regular file resolves. |

## Collective writes

Writes of long runs have no exchange that could carry their reduction, and without any message they can store wrong bytes.
The reduction stays. It now also finds whether the ranks' accumulated ranges ascend, so ranks that advance through their own
segments no longer commit at every call. In three alternating runs of a dev build on 6 servers, 4 ranks with 100 such calls of
47,008 bytes took 2.97, 4.42 and 3.41 s before, and 0.45, 0.21 and 0.09 s after.

Disjoint collective writes may stay queued. MPI does not promise that such a call waits for other ranks, and it passes no
data between them, so a program cannot learn from it that another rank has written.

## The audit

Clients share one path, and the checker tracks every state that some order of the pending calls allows. The path changes
every 5 s, because the state count is exponential in the undecided calls. On 8 servers, four such clients made 9,915 checked
calls under 14 faults, including outages of the whole pool and old and empty disks. There was no violation. The audit uses
fsspec, so it does not cover the kernel's cache.

## Not fixed

[The mount's journal](mount.md#direct-io-for-every-read) covers the kernel's size and padding, which were open at the review.

- If the container is rolled back while a mount writes a file beyond its first chunk, other hosts can see too small a size until
  the writer's next sync or close.
- A mount does not clear set-ID bits that another host set after its last `stat`. Mounts are `nosuid`.
- A write above 16 MiB was several commits. It is [now one](file-consistency.md#long-writes).
