# The version index: lookups that do not pay for hidden versions

All figures come from `cargo run --release --example index_benchmark -- CASE` on one core of a shared 32-core machine
with a load average between 70 and 380. Absolute times moved by 2x between runs. Counts and byte sizes are exact.

## Problem

A read must cost what it sees, at the latest state and at snapshots, for boxes of up to 8 dimensions. Epochs arrive out
of order, because a cross-group intent is applied after later commits. A replica restored from a checkpoint must return
the same plans and free the same stripes as one that replayed the log. A stripe may cost 160 resident bytes.

## Options

Only the last one was built. The others were rejected by analysis.

| option | why not |
|---|---|
| A tree of the extents as written, with visibility resolved per read | A read examines every version in its range. |
| A persistent tree with a root per epoch | A copied path per write, and a late write must patch every later root. |
| Cut an overwritten extent in space, for all epochs | A snapshot of one extent under a million later writes becomes a million pieces. |
| An interval tree on time with a spatial tree per node | One spatial search per level, about 20 per read. |
| **Cut in time:** end the overlapped piece at the write's epoch, and start its remainders there | Chosen. Up to 3 entries per 1-D write until retention (measured: 3.0; 8.2 for small 3-D boxes). |

Pieces are then disjoint in space and time, and sit in two R-trees per chunk: latest and history. A punch is a piece
with an empty lifetime, so no read sees it, but a late write finds it.

## Snapshots missed the target at first

The guess was that an R-tree with time as one more axis would be enough. It was for the latest state, but not for a
snapshot in the middle of a million writes: 1.45x the latency without hidden versions for one hot range, 3.5x for
uniform ranges and 4.6x for Zipf ranges. A few long-lived pieces stretch many envelopes over the snapshot's epoch.

Nodes entered per lookup at the snapshot, with each change alone (300,000 writes; 100,000 in 3-D):

| insertion heuristic | Zipf | uniform | 3-D |
|---|---|---|---|
| for comparison: a lookup of the latest state | 4.1 | 2.1 | 12.0 |
| least volume growth, split in half (kept) | 28.6 | 9.9 | 126.5 |
| split at the best position | 17.7 | 8.6 | 100.3 |
| growth of the square root of the volume | 21.3 | 12.3 | 113.0 |
| no cost for extending a node's end epoch | 20.9 | 11.3 | 78.5 |
| split cost padded by a query size | 39.9 | 12.2 | 118.4 |
| best position, square root and padding together | 13.5 | 8.5 | 97.0 |

None came near 2x, so none was kept. Readers of a snapshot repeat one epoch, however. `view_cache.rs` copies what that
epoch sees to its own tree, once the lookups have cost about as much as the copy. With it (`hidden-*`, one million
writes, both indexes timed alternately, fastest of 15 rounds):

| writes | latest: hidden / none | snapshot: hidden / none |
|---|---|---|
| one 4 KiB range | 178 / 178 ns | 216 / 201 ns |
| uniform over 1 MiB | 363 / 370 ns | 481 / 502 ns |
| Zipf over 16 MiB | 1,240 / 1,147 ns | 985 / 982 ns |
| 3-D boxes | 5,292 / 4,583 ns | 6,441 / 4,249 ns |

An earlier run that did not alternate gave 1.9x and 2.4x for Zipf and 0.4x for the hot range, which is why the
benchmark alternates now. The first lookups at an epoch still take the slower path, and so does a chunk with more than
65,536 visible pieces or with fewer than four hidden pieces per latest one.

## Memory

A stripe is 80 bytes with its single extent inline, and a piece is 48. Holder lists are interned, ids map to 4-byte
slots, and slabs and leaves grow in small steps instead of doubling. With 64 groups of 16,000 stripes and 128 pieces per
chunk (`memory`, `memory-3d`):

| | resident bytes per stripe | checkpoint bytes per stripe |
|---|---|---|
| 1-D | 156 | 65 |
| 3-D | 202 | 66 |

The 1-D figure meets the 160-byte target with little room. 3-D misses it, because its spans are a separate allocation.
A chunk costs about 400 bytes more by the sizes of its structures, so chunks with few pieces miss it too. Encoding
1,024,000 1-D stripes took 0.3 and 0.5 s in two runs, and decoding 0.6 and 2 s.

## Bugs that the model test found

- A late write briefly overlaps later pieces. Removal compared only the box and the interval, so it could remove a
  later write's piece in place of the remainder: a wrong read, at seed 8. It now compares the write epoch too.
- A directed test found that a value slice cut by a forced rewrite had its offset counted twice.

After both fixes 2,000 seeds of 400 steps pass, as do 100,000 damaged checkpoints.
