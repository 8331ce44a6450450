# The mount's writes, pages and signals

## Problem

fbaf202 queued a mount's writes for up to a second. Parallel HDF5 on two mounts stored fill values, because one host's
queued write committed after another's later one. A gfortran program on a full pool saw no error, because its runtime
ignores `close`. Cached pages never expired. 32 threads served one request each, and not even SIGKILL ended a blocked call.

## Committing each write

A queue that keeps the order between hosts needs leases, which make one host wait for another, and it still reports errors
late. So each write is committed before it returns. The queued design is in fbaf202.

Three alternating runs on 18 servers, in order. **The 32-core host had a load average of 140 to 295, mostly from compilers**,
and the new binary had no link-time optimization and an unoptimized `cli` crate. Only large ratios mean anything.

| | queued (fbaf202) | committed |
|---|---|---|
| one `dd`, 1 MiB calls, MB/s | 252, 446, 631 | 51, 60, 89 |
| 4 KiB calls | 49, 26, 61 | 0.58, 0.75, 1.4 |
| 4 KiB appends | 21, 11, 23 | 0.16, 0.19, 0.23 |
| reads of 1 MiB | 165, 492, 573 | 270, 249, 312 |
| IOR, 256 ranks, one file of 1 GiB: write, GiB/s | 0.14, 0.10, 0.21 | 0.08, 0.30, 0.12 |
| read | 0.20, 0.20, 0.45 | 0.24, 0.38, 0.46 |
| device bytes per byte read | 1.1, 1.1, 1.1 | 1.7, 1.9, 2.3 |
| a file per rank, one run: write; read | 0.13; 0.24 | 0.09; 0.32 |

One writer pays a commit's latency per request: it is 5 to 7 times slower with large calls, and 35 to 130 times with small
ones. With 256 writers the difference is within the noise. Each descriptor now has its own read-ahead, which probably explains the
extra device reads when a rank reads only 4 MiB. No change was timed alone, and nothing was measured on an idle host.

Two limits are the kernel's. It sends one call's 1 MiB requests in sequence, and it holds the inode's lock during a write
that extends the file. Reporting a larger size would avoid that lock, but `lseek(SEEK_END)` could then return it.

## One commit per call

A profile of one `dd` showed no hot function: the mount used 7 ms of CPU time in a request's 26 ms, a quarter of it to switch
threads, and a 4 KiB write took half as long as one of 1 MiB. So the count of commits sets the rate, and the kernel's division of a call
into 1 MiB requests sets that count. It also let another host's truncation or append fall inside a call.

| option | assessment |
|---|---|
| raise `fs.fuse.max_pages_limit` | Not built. It needs root, changes the whole host, and ends at 16 MiB. |
| acknowledge all but a call's last request before their commits | Not built. After a failure, the call's count would include lost bytes. |
| at the first request, copy the call's buffer with `process_vm_readv` and commit all of it | Chosen. Every reply still follows its commit. |

Three alternating runs on 18 servers, MB/s. The host had a load average of 80, and lost up to 30% of its time to other virtual machines.

| | a commit per request | a commit per call |
|---|---|---|
| `dd`, 1 MiB calls | 46, 57, 48 | 52, 35, 42 |
| 4 MiB | 44, 59, 54 | 127, 118, 90 |
| 16 MiB | 40, 49, 49 | 176, 214, 163 |
| `cp`, which also needs the `st_blksize` of 16 MiB | 40, 41, 46 | 193, 181, 160 |

Two alternating runs on an idle 32-core machine gave 244 and 205 against 239 and 231 with 1 MiB calls, 258 and 253 against 460 and 428
with 4 MiB, 269 and 250 against 643 and 606 with 16 MiB, and 266 and 241 against 547 and 610 for `cp`. The queued mount's 1.1 GiB/s
for `cp` is not reached.

The first version kept the copy, and compared each later request with it. A model-labelled review found that a buffer which changes
during an append was appended twice, and that a killed caller kept its copy in the budget. Later requests are now recognized by their
offset and their call's arguments.

Calls of up to 1 MiB gain nothing, and cannot without a queue. Every write now reads `/proc`, because the mount must never take a
call's later request for its first.

## Cached pages

The kernel pads a short read with zeros, and relies on its own file size to hide them. It ignores the size in any reply
that was overtaken by another reply or by an invalidation. The first three options were not built.

| option | result |
|---|---|
| direct I/O for all descriptors | Exact, but shared read-only mappings fail, so `numpy.load(mmap_mode="r")` does. |
| the same with `FUSE_DIRECT_IO_ALLOW_MMAP` | Needs Linux 6.6, and cannot refuse writable mappings, whose pages overwrite other hosts' bytes and fail late. |
| `FUSE_AUTO_INVAL_DATA` | Compares modification times, which unsynced writes do not change. |
| refuse a short reply within 50 ms after a larger size | Passed once. Then three readers of a file under random truncations and appends got 21,963 zeros. |
| also hold back larger sizes after such a reply | Zeros in 6 of 6 runs on the truncating mount. A trace showed that the kernel ignores sizes for the whole `setattr` request. |
| also count that whole request as a size event | No zeros in 11 runs of all four variants, at load averages up to 200. Chosen at first. |
| also treat every announced size as the start of padding | Added by [the review](file-review.md), which read zeros from a file that only grew. |

These rules assumed that a request arrives, and that the kernel applies a reply, within 200 ms. FUSE confirms neither. Reads after
a truncation were short or failed in 2 of 4,243 calls. No rule can protect a reader that is descheduled between the kernel's page
lookup and its size check, so [direct I/O](#direct-io-for-every-read) replaced them.

Pages expire by range, 0.5 to 1 s after their read. Invalidating whole files would wait for pages that are being read, and a
mount that is killed during that wait cannot exit until `umount -f`.

## Direct I/O for every read

Every descriptor of a live mount bypasses the page cache, and `FUSE_DIRECT_IO_ALLOW_MMAP` keeps read-only shared mappings. Kernels
before 6.6 refuse those, which is better than zeros in `read`. In a mapping, padding is what POSIX specifies, and it expires.

That flag also admits writable shared mappings, and FUSE has no request for `mmap` or for a write fault. Only the last option was built.

| option | objection |
|---|---|
| commit the pages | They overwrite another host's bytes in the same page. |
| commit the bytes that differ from the served page | A stored byte that equals a stale one is lost, and small integers make 512 extents per page. |
| fail the write-back | A program that never calls `msync` exits with the status 0. |
| also fail page reads while `/proc/PID/maps` shows such a mapping | Chosen. Programs that fell back after `ENODEV` from `mmap` now get `SIGBUS`. |

The guess that direct I/O also covers `sendfile` was wrong. On Linux 7.3, `splice` from a direct descriptor still used the page
cache and ended at a stale size, and `RWF_APPEND` overwrote another mount's byte. `/proc/PID/syscall` identifies both while the
caller is blocked. Such page reads are refused, because the race with padding is inside the kernel, and the mount implements
`copy_file_range` itself. The kernel clamps that call to its size without any request, so only polling bounds its staleness.
The load of that polling on a large pool is unmeasured.

## Writes whose flags are unknown

Where the system call is unreadable, `RWF_APPEND` sends the same request as a `pwrite` at the kernel's size. If another host has
moved the end, the two need different results, so only an error is right for both. The kernel accepts no `ERESTARTSYS` from a
file system, and sends no request before it takes the offset.

| option | assessment |
|---|---|
| give the kernel a huge size, so that appends stand out | Not built. `lseek(SEEK_END)` and the position after an append would return it. |
| refuse only writes over existing data | Not built. An append could land in a hole. |
| reply with a count of 0 | Not built. stdio repeats the call, but a program that ignores the count loses data without an error. |
| a conditional commit at the end; otherwise raise the kernel's size and return `EINTR` | Chosen. The repetition is unambiguous, and many libraries make it by themselves. |

The mount cannot read the kernel's size, so it tracks the set of possible ones. The
cost falls on an unprivileged mount under Yama's `ptrace_scope=1`: hosts that extend one file can get `EINTR`.

One case is left. With `O_APPEND`, an unidentified `RWF_NOAPPEND` at exactly a stale end of the file is appended. Refusing it would
refuse every ordinary append that follows another host's.

The new test found an older fault. After any failed extending write through AIO or io_uring, the kernel truncates the file to its own
stale size, which erases other hosts' bytes or adds zeros. Two guesses were wrong: that request does not differ from `ftruncate`,
and on Linux 7.3 it does not need `O_DIRECT`. The mount now recognizes it by the failed write before it.

## `sendfile` from mapped pages

On Linux 7.3, `splice` takes a cached page without any request, and reads the size afterwards. So no order of invalidations can keep
it from returning padding while a mapping caches the last page. Debian's 6.12.124 already bypasses the cache for direct descriptors.

| option | assessment |
|---|---|
| refuse mappings | Not built. Executables and `numpy.load` would fail. |
| wait between the invalidation and the larger size | Not built. It rests on a time bound, like the rules above. |
| forbid size changes while such pages exist | Exact, but it fails programs that extend a file which they map. Used without `CAP_SYS_ADMIN`. |
| FUSE passthrough to a backing file in a second, detached FUSE file system | Chosen where permitted. Only `mmap` uses the backing file, so the file's own cache stays empty. |

A backing file has the maximum size, so it needs no size updates. Its first lookup makes the mount wait for itself. A SIGKILL at that
moment leaves the process until its second connection is aborted in `/sys/fs/fuse/connections`, so backing files are reused.

## Signals

Each request is a task of `fuser`'s asynchronous adapter. The kernel reports every handled signal and ignores `SA_RESTART`,
so the mount waits 1 s and then reads the pending signals from `/proc`. With asynchronous read-ahead, SIGALRM did not end a
blocked read, because only fatal signals end a wait for a page. The kernel's read-ahead is therefore synchronous.

An interrupted change is not cancelled, since its commit may have been sent. The mount's later changes wait for it.

## Locks

The kernel's own locks would let data sieving on two hosts corrupt a file without an error, so `--local-locks` is off by default, and a container
[admits one such mount](bugs/mount/local-locks-on-two-mounts.md).

## Reads by 256 ranks

IOR with 4 GiB on 18 servers, alternating, at load averages of 100 to 245. The guess was that 256 readers exhaust the
read-ahead budget. The runs do not confirm it, so the budget stays at 256 MiB.

| GiB/s | 256 MiB | 1 GiB |
|---|---|---|
| a file per rank | 0.49, 1.15, 1.25 | 1.48, 1.18, 1.08 |
| one file, one run | 0.73 | 0.93 |

With one file, the slowest `open` lasted almost the whole phase, 4.2 to 4.7 s. Each open dropped the file's pages, waited for
those being read, and discarded every descriptor's read-ahead. With direct I/O, only a read of pages after an open discards it.
The slowest `open` then took 0.2 to 0.4 s, but the rate did not clearly change: 0.64, 0.86 and 0.78 GiB/s with one file, and 1.26
with a file per rank, at load averages of 137 to 199. The servers and the mount used 6.2 to 8.5 CPU seconds per GiB, and no
function of theirs had over 4% of a profile. So 1.5 GiB/s needs 9 to 13 free cores. An idle host is unmeasured.
