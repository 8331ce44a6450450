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
- gfortran ignores `close`, so a full pool went unnoticed. After a lost write, writes are commits until one succeeds. The first loss can still go unnoticed, as on NFS.
- Such a program then renames its incomplete file over the last good one. The mount remembers the file, and refuses that.

Appends stay commits, because a queued one would overwrite another host's.
