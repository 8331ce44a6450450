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
