# Aggregation on real servers with 10 million extents

Figures are from `bench/soak.py extents` (20 servers, one killed, about 16 GiB written), one run per row, on a 32-core
machine whose load average other work kept between 80 and 225. `aggregation-policy.md` has the design that this starts
from.

## What the first run showed

The guess was that server CPU grows without bound: on a trace of 1 million writes it rose from 6 s to 23 s per phase.
It does not. That trace ends about when the history window does, so it shows aggregation starting. With 10 million,
CPU per phase was level from the second phase on. The real faults were elsewhere.

| version | entries while writing | stored while writing | rewritten | `wait` | entries / needed: older snapshot, latest |
|---|---|---|---|---|---|
| first run | 0.70 to 1.58 million | grew to 5.0 GiB | 2.9 GiB | 21 s | 2.63, 49.6 |
| 512 concurrent source reads, new merging, plans of 2,048 parts | 0.21 to 0.41 million | 0.8 to 1.2 GiB | 43 GiB | 3.2 s | 1.98, 1.50 |
| and only the worst tier while a container is written | 0.22 to 0.43 million | 0.8 to 1.3 GiB | 25 GiB | 2.3 s | 1.98, 1.50 |

The second row has three changes. The merging decides the last column, which is measured at rest. I attribute the others
to the reads, without a run of that change alone. The shared file system also filled between the first two runs, which
may have put servers under space pressure, and rewrites do not yield then.

**Rewriting was bound by latency.** A plan read up to 4,096 stripes, 32 at a time, through servers with a write latency
of hundreds of milliseconds. It never caught up, and the pool stored seven bytes per live byte.

**Once it could keep up, it copied too much.** It held the waste at 5% all the time, although the next writes made the
copies useless. Until the horizon reaches a container's last write, only stripes that waste more than their ideal size
are now rewritten. That is the only change to aggregation between the last two rows. In the index benchmark (`zipf-1m`), copying fell
from 1.43 to 0.98 bytes per byte, together with the smaller plans.

## How few entries

"Entries that the live data needs" is read as the least for any index: contiguous runs, of the snapshot and of what was
written after it. Two things kept the index from that.

**Large pieces were never merged**, to protect normal checkpoints: 1,985 entries for a dense 256 MiB. Options:

| option | verdict |
|---|---|
| Merge everything in a chunk that had small writes | Rejected by analysis: 16 writes of one byte would copy 16 MiB, and the edges of checkpoints count as small writes. |
| Merge neighbours of similar size, as in a size-tiered LSM tree | Rejected by analysis: it leaves a logarithmic factor, not 2. |
| Final passes: only rewritten pieces, only after the chunk's writes stop, paid from 16 KiB per small write | Chosen. A client's large piece is never copied. A chunk with under 64 small writes gets no final pass, and can keep about 32 extra entries. |

The first version repeated a final pass whenever it had copied something. The model test found no fixed point with
that, probably because a rollback gives the same bytes two write epochs, and such pieces are copied but never merge. A
pass now repeats only if the piece count fell.

**A snapshot's pieces merged only with neighbours that ended at the same readable epoch.** A run with k later overwrites
then takes 3k + 1 entries, where k + 1 are needed. `coalesce.rs` cuts pieces at the readable epochs, merges in space,
and joins in time again, which gives 2k + 2. So 2x is a bound and nearly an equality: 1.98. Going lower means storing
overlapping extents, and a lookup would again pay for what is hidden. On the sparse `zipf-1m` it gains almost nothing
(127,714 to 126,139 entries), because few runs have more than one overwrite.

## Long steps

CPU time per step in `zipf-1m` with 4,096 parts per plan, at the scheduler's 4 ms resolution:

| step | median | p99 |
|---|---|---|
| retention | 4 ms | 8 ms |
| merge: plan, swap | 4, 4 ms | 8, 16 ms |
| waste: plan, swap | 8, 16 ms | 20, 36 ms |

The earlier guess, that hot ranges with many versions make the slow steps, was wrong: the median waste swap is already
half of the worst. A part costs about 9 microseconds, spread over tree searches, insertions and the allocator, with no
function above 20%. Plans now have 2,048 parts. Fewer would make the stripes of scattered tiny extents too narrow for the
space bound. Aggregation still takes about twice the CPU time of applying the writes.

## `wait` and garbage

After a failed write or a restart, `wait` returned with 62 MiB stored for 21 MiB of stripes, and the next fill of a
512 MiB pool accepted 272 MiB instead of 304. Deletes are not durable, and a copy above the expiry fence is undecided for
60 to 75 s.

| option | verdict |
|---|---|
| `wait` polls until the sweeps end | Over a minute after every restart. |
| Leaders remember freed stripes | Misses orphans, and is lost in the restart that needs it. |
| `wait` asks for a sweep with an early fence | Chosen. Any fence is safe; it only makes uncommitted writes store again. So `wait` asks only if nothing commits and over 1% is garbage. The same case now takes 1.1 s and ends at 21 MiB. |

## Pressure ended long history windows too early

The `memory` scenario sets a window of one day, and its stripes were merged all the same: the shared file system was 70%
full, which counted as pressure. A user who asks for a long window should not lose it that early, so under 40% available
now ends only windows of up to 10 s, and longer ones last until 15%. The `memory`, `hidden` and `pressure` figures were taken before that change, on a
separate, nearly empty file system.

## Soak results of the first release

```sh
bench/soak.py --directory DIR [extents hidden pressure memory rotation full damage]
```

All scenarios run real server processes on one host and verify every byte read. Together they take about 30 minutes and
under 10 GB. `hidden`, `pressure` and `memory` need a file system that is under 85% full, or their
history window ends early. Most figures are from single runs on a 32-core virtual machine with one disk. **Other work kept its
load average between 55 and 225**, so times are pessimistic and noisy. Counts and sizes do not depend on that. The figures are
from the first release, with at least 128 groups per pool, and were not repeated on the current code.

| scenario | figure | target | measured |
|---|---|---|---|
| `extents`: 10 million writes of 1 B to 16 KiB at Zipf offsets in 256 MiB; 20 servers, one killed; snapshots deleted out of order; readers throughout | index entries after the first 100 s | level | 225,000 to 431,000 |
| | resident memory of all servers | level | 1.2 to 1.6 GiB |
| | server CPU per 500,000 writes | level | 103 to 116 s |
| | bytes rewritten per byte written | | 1.6 |
| after `wait`, with one older snapshot | entries / needed | 2 | 1.98 (8,913 / 4,498) |
| | stored / live bytes | 1.25 | 1.14 |
| with a snapshot of the latest state | entries / needed | 2 | 1.50 (60 / 40) |
| | stored / live bytes | 1.25 | 1.13 |
| `hidden`: 4 KiB reads over 1 million hidden versions | median latency / that over none: latest, snapshot | 2 | 0.81, 0.90 |
| `pressure`: 3 million versions in one group | index entries | bounded | 2.2 million |
| `rotation`: 50 checkpoints of 1 GiB, two kept, 70% full; same arrays, new arrays | `NoSpace` errors; bytes rewritten | 0 | 0; 0 |
| | device bytes per byte (parity alone: 1.125) | | 1.15 to 1.17 |
| | files on disk, at every tenth checkpoint | flat | 4,533 to 4,614 MiB |
| | resident memory of 20 servers, with I/O buffers | flat | 748 to 991 MiB |
| | restart of all servers, on an otherwise idle machine | flat | 0.25 to 0.33 s (8 restarts) |
| | worst / median checkpoint: same arrays on an otherwise idle machine; new arrays under load | 1.25 | **missed:** 1.34 (median 0.56 s; 1.17 without the first three); 1.50 |
| `memory --servers 5 --fragment-bytes 2200 --fragments 200000` | resident bytes per stripe with 4 replicas and 5 fragments | 880 | 881 |
| `memory`: 18 servers with 1 million fragments each | resident memory of all servers: idle; 12 s after a restart of all | 1,434 MiB | **missed:** 1,532 and 1,654; 1,762 and 2,380 MiB (two runs) |
| | one server killed, until the pool serves with it again | 2 s | 1.4 to 1.6 s at a load average of 60; **missed** at 155 to 200: 2.7 to 5.0 s |
| `full`, with `capacity` and on a 900 MiB file system | three cycles of `NoSpace`, read, delete, write | pass | pass |
| `damage`: bit flips, zeroed blocks, truncation and swapped files on two servers, stopped and running | rounds after which the two restart and stand in for two others | all | 30 of 30 with `pool scrub`, 20 of them with two targets; 10 of 10 with the background scrub |

- "Needed" is the least that any index could have without storing a byte twice: one entry per contiguous run of the
  snapshot and per run written after it, cut at chunks and at 8 MiB. With an older snapshot the index approaches twice
  that by design, because it also lists the gaps between the later runs, so that a read examines nothing hidden.
- The memory budget is 160 bytes per stripe and replica, and 48 per fragment. The 5-server figure is the slope from
  50,000 to 200,000 stripes. The 18-server figures are whole processes, with stripes so small that each also has an entry
  in the queue for rewriting. A stripe of a 3-D array costs 202 bytes in the index alone, which **misses** the budget.
- The first three checkpoints of a new pool are among the slowest, because they allocate the segment files that later
  ones reuse. With `--full-fraction 0.85 --checkpoints 20` there was no `NoSpace` and no rewriting either, and 1.16 to
  1.19 device bytes per byte.
- The checkpoint times with new arrays and the restart in `memory` have not been measured on an idle machine.
