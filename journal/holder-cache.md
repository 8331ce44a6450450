# The holder's cache and read queue

## Problem

On another decomposition, 4 to 8 ranks need each fragment. They shared a device read only if they were queued together, and
the devices read 1.65 to 1.98 bytes per byte. The queue also worked in rounds, so a small read waited for all that was queued.

## Design

- **The read buffers are the cache.** The device fills huge pages, an entry points into one, and so does a reply that needs no
  trimming. While a quarter of the allowed pages is in use, replies are copies, so a paused client cannot hold many pages.
- **A gather that spans a quarter of a fragment reads all of it**, and so does the second gather of a fragment.
- **Readers say what they consume.** Memory is reused as soon as its fragments are consumed. The first touch of a huge page took
  about 6 ms in this virtual machine, and was 30% of all CPU samples, so a cache that simply fills up is expensive.
  If readers overlap, as with halos, the counts exceed the fragment, and eviction becomes first in, first out.
- **Only gathers use the cache.** Scrub, rebuild and retries are fetches, so they bypass it without a flag. Plain arrays use
  fetches too, and share only the reads that are queued together.
- **Fair queuing by connection** replaces the rounds, and a target keeps only about 12 ms of reads in the device's queue.

`slow-disks.md` has the cache's growth for readers that come seconds apart.

## Each change

`rank_checkpoint.c`, 64 to 27 ranks, 1.9 GiB, 18 restarted servers. Single runs at a load average of 80 to 110.

| variant | device bytes per byte | growth of a server's memory, MiB |
|---|---|---|
| no cache, rounds | 1.65 | not measured |
| 8 MiB of cache, whole fragments, the new queue | 1.38 | 11 |
| 32 MiB | 1.16 | 41 |
| **up to 128 MiB** | 1.02 | 101 |
| the same, with every reply copied | 1.02 | 80 |

Server CPU time varied from 2.7 to 9.8 s with the cost of first touches, which hid any gain from replies without a copy.

| queue, same machine | rounds | fair, short device queue |
|---|---|---|
| device reads in the restart of a 2 GiB `bench replay`, which uses no cache | 17,042 | 10,898 |
| its server CPU time, s | 4.5 | 2.4 |
| another job's read of 1 MiB beside a looping restart (alone), one sample, s | 0.065 (0.011) | 0.013 (0.016) |
| its checkpoint of 1 MiB (alone), median of 40, s | 0.46 (0.22) | 0.36 (0.23) |

I expected the loss of the sweep by location to cost merges. The shorter device queue gains more than that.

## Full size

The cases of `run_ranks.py`, about 8 GiB each, on a separate 32-core machine, in single runs without link-time optimization. The
cache then had a floor of 8 MiB, and the read-ahead window grew by a factor of 4. Times exclude 0.2 to 0.5 s for opening.

| case | variant | seconds | client + server CPU, s | device bytes per byte |
|---|---|---|---|---|
| `large` | | 2.67, 2.72 | 25 + 20 | 1.03 |
| | read-ahead of 16 MiB instead of 64 | 2.78 | 21 + 22 | 1.02 |
| | at least 4 MB in flight per target instead of 768 KiB | 2.50 | 26 + 20 | 1.02 |
| `small` | | 2.81 | 41 + 28 | 1.04 |
| | read-ahead of 16 MiB | 2.82 | 38 + 29 | 1.04 |
| | at least 4 MB in flight | 2.67 | 38 + 26 | 1.02 |
| | two servers down | 4.22 | 53 + 61 | 1.63 |
| `large-512` | | 3.67 | 40 + 49 | 1.28 |
| | **a cache floor of 32 MiB** | 3.08 | 37 + 49 | 1.06 |
| `small-512` | | 3.20 | 33 + 34 | 1.24 |
| | a cache of 4 MiB | 3.80 | 38 + 44 | 1.27 |
| `variables` | opening included | 2.35 | | |

I expected 512 servers on one host to prefer the smallest cache, because of the first touches. They do not.

The deeper device queue gains 5 to 7%, but every commit of another job waits behind it, so the floor stays at 768 KiB.

## Afterwards

The floor became 32 MiB, the window grows by a factor of 32, large gathers hedge later, and parities count as consumed. These
were measured only together, with 1.5 to 1.9 GiB on the loaded machine.

| servers, writers, readers, piece | device bytes per byte |
|---|---|
| 128, 250, 250, 62.5 KiB | 1.03 in three runs; 1.03 to 1.24 before |
| 36, 125, 62.5 KiB, with 1; 13; 64; 97; 500 readers | 1.13; 1.02; 1.04; 1.02; 1.03 |
| the same with 64 readers and two servers down, rebuild's reads included | 1.56 and 1.02 |
| 64, 512, 343, 8,000 bytes | 1.03 |

Opening the read-ahead window fully at the second get changed nothing beyond the noise: 0.83 and 0.89 s against 0.81 to 0.99 s.
Page faults and heap trimming are about 40% of the time of a client's network thread, because a rank holds most of its window
before the first batch is complete. That was not addressed.

## Fewer first touches

A restart took twice as long when the virtual machine had to get its pages back from its host, mostly for this cache. A log line
for each new page showed two causes:

- **A page was reused only as a whole.** With large pieces only 15% to 25% of the cached fragments still had expected readers,
  but every page had one. A page is now reopened for its longest consumed range, if that has 512 KiB. A minimum of 1 MiB
  measured the same. Copying the waiting fragments together would cost a pass over them on the reader thread.
- **One small fragment that all ranks read counted as overlap**, which lasted for a minute and filled the cache. A fragment now
  counts once, and only for the next 16 fragments. Halos overlap on most fragments, so they keep the effect. I first took this
  for the whole cause, but it concerns only the holders of such fragments.

| 18 servers, 1.9 GiB, alternating runs on a loaded host | peak memory of a server, MiB | read, s |
|---|---|---|
| 64 to 27 ranks, 1 MiB pieces: before | 129, 156 | 1.64, 1.73 |
| after | 87, 85 | 1.28, 1.49 |
| 125 to 64 ranks, 62.5 KiB pieces: before | 153, 162 | 1.89, 1.73 |
| after | 120, 133 | 1.62, 1.35 |

The devices read the same bytes, within 1%. In these runs each further read of an overlapped fragment still counted. That
expiry alone took one pair of runs of the first case from 122 to 87 MiB.
