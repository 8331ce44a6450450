# The mount's write-back option

## Problem

[Each write of a mount is a commit](mount.md), which keeps the order between hosts. Serial programs do not need that order, and write in
steps of 8 to 128 KiB: classic NetCDF took 617 times as long as on a local disk.

## Options

| option | assessment |
|---|---|
| the kernel's `FUSE_WRITEBACK_CACHE` | Not built. It has no round trip per call, but it sends whole pages, which overwrite another host's bytes. |
| the page cache for read-only descriptors | Not built. The kernel's [padding](mount.md#cached-pages) shows zeros in a growing file. Snapshots use it. |
| the file library's queue, and reads that overlay it | Not built. NetCDF reads each block before it writes it, so the fetches would remain. |
| that queue, and writes that update the [byte cache](file-byte-cache.md) | Chosen. A read waits for a commit only if it misses the cache and overlaps a queued write. |

Every call is still a FUSE request, which sets the rate of short ones.

## Failures

The first queued mount had three faults, whose cases now also run with this option.

- One failure made a file unwritable while any process had it open. A failed queue now stays with the descriptors that were open for writing.
- gfortran ignores `close`, so a full pool went unnoticed. After a lost write, writes are commits until one succeeds. They are [also while space is short](bugs/mount/write-back-full-quota.md). A loss in an outage can still go unnoticed, as on NFS.
- Such a program then renames its incomplete file over the last good one. The mount [records the file](bugs/mount/write-back-lost-writes.md), and refuses that.

Appends stay commits, because a queued one would overwrite another host's.

## Results

The `interfaces` benchmark on an idle 32-core host with 20 servers, without link-time optimization. Three alternating runs, in seconds.

| | 0.5.0 | `--write-back` | ratio to the local disk |
|---|---|---|---|
| `dd`, 1,500 calls of 4 KiB: write | 3.11, 3.51, 3.46 | 0.22, 0.22, 0.23 | 12 |
| read | 0.86, 0.94, 0.96 | 0.18, 0.21, 0.20 | 31 |
| Fortran records, 63 MB: write | 2.24, 2.11, 2.41 | 0.19, 0.19, 0.19 | 3.7 |
| read | 0.54, 0.47, 0.59 | 0.22, 0.23, 0.23 | 6.4 |
| classic NetCDF, 3 MB: write | 4.51, 4.96, 4.62 | 0.35, 0.40, 0.41 | 30 |
| read | 0.30, 0.34, 0.29 | 0.08, 0.10, 0.11 | 14 |

A queued write and a cached read of 4 KiB both take about 0.14 ms, which suggests that the FUSE round trip is what remains.

Unmodified CM1 ran on such a mount with 4 ranks, and a server was killed after 2.8 MB of a restart file of 29 MB. After a new mount, the restarted run's
restart files and output fields equalled those of an uninterrupted local run, byte for byte.
