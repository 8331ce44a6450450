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
| Sections on disk, with a cache (on paper) | about 18 x 13 = 230 | The index would need I/O, which the simulator and the log's determinism exclude. It saves only a quarter more than the next option. |
| **Packed sections in memory, and packed pages at the holders** | 4 x 23 + 18 x 13 = 330 | chosen |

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

