# The index of a hundred checkpoints

## Problem

After one day, each of 512 servers holds 96 checkpoints: 26 TB in 100 million fragments, and four replicas of 5.6 million stripes.
A model-labelled review of the third release measured one such replica at 4.8 GB, 3.5 s to encode under the host's mutex, and 11 s to
decode. With 40 bytes per fragment that is 0.9 GB per TB, so a server with 256 GB refused writes at 47 TB.

The target of 0.1 GB per TB leaves 477 bytes per unit of 4 MiB, for four replica entries and 18 fragment entries together.

## Size

| option | bytes per unit | verdict |
|---|---|---|
| as it was | 4 x 860 + 18 x 40 = 4,160 | |
| One value for 16 units (on paper) | 4 x 380 + 18 x 40 = 2,240 | Each stripe keeps its slot, extent and key reference, and the holders alone exceed the target. Clients would commit later, and old checkpoints would gain nothing. |
| Sections on disk, with a cache (on paper) | about 18 x 15 = 270 | The index would need I/O, which the simulator and the log's determinism exclude. It is only a quarter smaller than the next option. |
| **Packed sections in memory, and packed pages at the holders** | 4 x 23 + 18 x 15 = 360 | chosen |

**What may be packed.** The first idea was to pack a checkpoint at its commit, and unpack it for any operation that was not a read. But a
late intent or punch can still change anything above the horizon. After the horizon has passed the commit's punch, a unit is a closed
interval that no write can reach. Writes then never look at the archive, except to refuse a repeated stripe id, and a new id is
above every section's generations.

**The encoding.** Varints with deltas would be about as small (on paper), but a lookup would decode a block, and a decoded image would have
to be validated. Fixed-width codes need neither: a column takes the bits of its range, or of its distinct values, and every read is clamped.
One table type serves both indexes. The value's checksum and the holder list are the largest parts of a row, with 4 bytes each.
The holder list stays unpacked because rebuild changes it in every row.

**A log entry of its own.** Archiving inside retention steps would need no planner, but an upgraded server would then replay an old
log with other step boundaries. A tombstone could be dropped earlier, and an acknowledged commit be refused as stale. The planner
also archives the checkpoints that an older release stored.

**What was given up.** Archived stripes are not widened when a small pool grows. Combined stripes could not be archived again, so an
extension would multiply the index by ten. Arrays and files are not archived.

## Stalls

| stall | change |
|---|---|
| encoding and decoding | An image is a rope that shares the sections. Decoding only counts the holder lists. |
| writing 125 MB before the next record | The target builds the new log in the background. Images with only the new sections were rejected on paper: they need a new disk format, and a whole one per two checkpoints is 0.1% of the data. |
| a witness that writes a whole image | It appends each chunk as a marker. |
| a returning leader that copies the index | The state `Returning`, only with large indexes, so that a small or starting pool needs no second map. |
| replaying logs after the registration | The server replays them first. |
| listing a scope, deleting a container, or planning a compaction under the inventory's lock | Pages, and each segment's range of generations. |
| sweeping 100 million copies after a map change | A slow queue beside that of new copies. |

One limit was nearly missed: above 2 million index entries per target, a server ended all history windows. Archived entries no longer count.

## Measurements

`bench/measure_full_pool.py --servers 11 --ranks 64 --variables 36`: checkpoints of 2.3 GiB, on a memory file system, with one thread per
server. The 32 cores had load averages of 18 to 85 from other work. Each server had four full replicas of 5.6 million stripes,
but 62 million fragments instead of 101 million, because its stripes were 9+2. Those fragments had no bytes and no segments of their own.
The baseline has one retained checkpoint. With none, the pool rebuilt the lost server during the job, and took up to 38 s.

| memory at 100 checkpoints | measured | with 18 holders, by arithmetic |
|---|---|---|
| four replicas | 0.50 GB: 22.5 bytes per unit | 0.50 GB |
| all else that is resident | 0.95 GB: 15 bytes per fragment | 1.55 GB, and about 0.1 GB for segments |
| per stored TB | | 0.08 GB |

With `--device-limits 30`, both pools ran at the same time, for three rounds each. Seconds per checkpoint:

| case | 1 checkpoint | 100 checkpoints | ratio of medians |
|---|---|---|---|
| healthy | 9.2, 10.2, 12.8 | 9.5, 8.8, 9.5 | 0.93 |
| deleting a full-size checkpoint; in the baseline, only in round 1 | 9.0, 9.9, 9.9 | 9.0, 9.5, 12.8 | 0.96 |
| a server lost at 40% | 10.5, 11.8, 13.2 | 13.4, 14.1, 13.4 | **1.13**, against a target of 1.1 |
| that server returning | 8.9, 9.7, 10.8 | 9.4, 9.9, 9.9 | 1.02 |

The time after a loss follows the bytes that the devices wrote per byte: 1.33 to 1.56 in the baseline, and 1.52 to 1.58. Why the full pool
wrote more was not traced.

Without device limits a checkpoint takes under a second, which shows the fixed costs. Two rounds each, one pool after the other:

| case | seconds with 1; with 100 | longest wait of any group for an entry, with 1; with 100 |
|---|---|---|
| healthy | 0.88, 0.68; 1.00, 0.88 | 0.08; 0.07 |
| deleting | 0.67, 0.71; 0.98, 1.08 | 0.18; 0.30 |
| lost, with its detection | 0.77, 0.72; 1.43, 1.19 | 0.13; 0.39 |
| returning | 0.84, 0.54; 0.64, 0.84 | 0.04; 0.08 |
| the backfill and handover afterwards | | 0.02; 0.14 |

A server loaded its indexes in 13 s, which would be about 21 s for 101 million fragments on one target. That excludes reading 830,000
segment summaries. The whole pool, which installs images, served 21 s after its start. The gains of the single changes were not measured.

## Wrong guesses

- With the stalls gone, servers still used 27 to 52 CPU seconds per checkpoint instead of 8. A profile showed lookups: after the pool's
  restart, every leader compared all its holders with the index. That comparison is now paced by its lookups while clients write, and the
  benchmark lets it finish between rounds. The figure is now 13 to 20.
- Sorting every column to count its distinct values made a start take 0.35 µs per fragment. With a hash table that gives up early, and
  a cheaper sort key, it takes 0.21.
- A scan that restarted after every unarchived value never ended while rebuild narrowed stripes. A model-labelled review found that.

## Not solved

- A reintegrated server that was draining leads at once, and so copies its indexes while its groups pause.
- The simulator runs the archive with tiny thresholds, but never the state `Returning`. `SlowBackup` gives it the same order of replicas.
