# Arrays in the client: chunk shape, names and read retries

All timings here were taken on 20 local servers while other builds and tests shared the 32-core machine (load average
70 to 110). CPU per GiB and the counts are steadier than the rates.

## Chunk shape

A write that spans chunks needs a two-phase commit and a copy of every non-contiguous share, and it is cut into smaller
stripes. The default shape therefore has to keep the chunks per block low without knowing the decomposition.

One process (8 threads) wrote 1,000 blocks of 65^3 four-byte elements (1.02 GiB) into a 687^3 array, all at once, and
read the same volume back as blocks of 50^3 from 64 tasks. Ranges of three alternating runs; CPU is the client's.

| chunks | chunks per block | write GiB/s | write CPU s/GiB | read GiB/s | read CPU s/GiB |
|---|---|---|---|---|---|
| the same sizes as 1-D pieces, 16 MiB | 1.06 | 1.08-2.58 | 1.20-1.34 | 1.90-3.08 | 1.31-1.61 |
| slabs of 8 whole planes, 14 MiB | 9.00 | 1.15-1.54 | 3.09-3.79 | 0.25-0.29 | 16.0-19.2 |
| **longest dimension halved, up to 16 MiB** | 2.87 | 0.73-1.84 | 1.72-2.22 | 0.52-0.58 | 7.6-8.2 |
| the same, up to 64 MiB | 1.86 | 1.18-2.19 | 1.55-1.85 | 0.64-0.71 | 6.3-7.0 |
| aligned to the blocks, 12.6 MiB | 1.00 | 1.95-2.49 | 1.13-1.31 | 0.74-0.89 | 5.2-5.9 |

Slabs keep every share contiguous, but the nine stripes and commit parts per block cost twice the CPU of the copy that
near-cubic chunks need. Halving is the default. 64 MiB was cheaper here, but it puts four times as much of a small array
on one group, and that side has not been measured, so the default stays at 16 MiB.

In the two quieter runs, default 3-D writes reached 67% and 71% of the 1-D rate.

## Restart on another decomposition is limited by read amplification

3-D reads reached only 19% to 27% of the 1-D rate, and not because of chunks: aligned chunks are nearly as slow. The
devices read 4.1 bytes per byte returned, against 1.1 in 1-D. The first guess was the rule that fetches runs less than
8 KiB apart as one range. That was wrong: a checksum block is 16 KiB, about one plane of a stored block, so a reader gets
whole planes whatever it asks for. Raising the gap to 64 KiB only made it 4.7 (one run each). The gap is now the block size.

`block-checkpoints.md` continues this, with shared fetches and larger chunks. Not built: smaller checksum blocks for
N-D extents. Gathering rows on the server would cut the network bytes, but the reader could no longer verify the writer's checksums.

## Many small extents

One write of 60,000 eight-byte extents took 243-325 ms in six runs. In three of them the client's share was measured:
8-17 ms to cut the selections, and 40-50 ms of CPU in all. The remainder is spent on the servers.

## Names

A definition is a single value under a reserved object. These were compared on paper only:

- One dkey per name spreads opens best. But only a commit's coordinating group can check a condition, so deleting N
  arrays safely takes up to one all-group commit per group, and a listing asks every group.
- One dkey for all names sends every open of a job to one leader.
- Sixteen dkeys, chosen: a listing asks 16 groups, and deletions are batched per dkey. Deleting 1,500 arrays took 0.70 s.

A cache of opened arrays would return a deleted array, and so can joining a lookup that has already started. Concurrent
opens therefore join the next lookup, which costs at most two requests for any number of callers.

To its groups a deleted array looks unwritten, so a stale handle would read fill values. A read that finds no written
byte checks the name. A rollback had the same gap for writes: it removed the names of newer arrays but left no
tombstones, so their handles kept getting acknowledgments. It now destroys them in the same commit.

## Repeating a lookup

The first version repeated a failed fetch once regardless of the timeout, because a queued read's lookup can be older
than the timeout, and it collected the failures of all stripes first. A model's review showed that both multiply the time to an
error when servers are silent. A read now stops at the first failure and compares locations: moved data is fetched at
once, and the same location only if another attempt fits in the timeout. With three of eight servers paused and a 5 s
timeout, the error came after 3.6-4.0 s (three runs).

## The model test

150 seeds of 120 steps pass; 12 run by default. One seed first failed because the test expected `diff` to report a value
that was put again with equal bytes. The index compares inline values, which is a right answer, so the model was corrected.
