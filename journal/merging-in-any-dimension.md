# Stepped puts to arrays that are placed by key

## Problem

Two ranks that wrote alternate columns of a 64 x 4,000 incremental variable left 256,000 index entries for good, because aggregation
merged only along the first dimension, where payloads concatenate. Their commits had up to 65,536 extents each and were all in flight
at once, and a server applies a commit without serving anything else.

## Options

A strided box as one index entry would make such a put as cheap as a dense one. It was not built: the index relies on pieces being
disjoint boxes, and the difference of two strided boxes is none. Ordinary checkpoint variables avoid the problem with writer streams.

| step, cumulative | entries after `epochstore wait` |
|---|---|
| before | 256,000 |
| each plan merges along the dimension with the most adjacent pairs, and interleaves the parts' bytes | 26,700 to 31,400 |
| a plan also sees the rows of the next window (index test: 32 x 4,000, and unequal strips) | 1 |

I expected the first step to suffice, and it did in the index's own test. On a real pool, rewrites of half-dead stripes ran between the
merges. They can join one rank's elements into vertical strips, and the other rank's elements then merge neither with the strips nor with
each other, because one row fills a plan's window. The test now writes strips of unequal height.

A swap does not record its dimension. It follows from the first part's box, and is the first dimension for every swap of an older
release, so old logs replay as they did.

Three changes bound what such a put costs others. They were not measured separately:

- A stepped put is cut only along its stepped dimensions, so the example starts with 4,000 entries instead of 256,000.
- A write of an incremental variable has at most 1,024 extents.
- A session has one write of more than 256 extents in flight, and starts at most 100,000 such extents per second.

An atomic write to a plain array is still one commit, of up to about 500,000 extents.

Beside two jobs with stepped puts, another job's 1 MiB checkpoint took 1.05 to 1.61 s with writes of 4,096 extents and no bound on the
rate, and 0.41 and 0.52 s with the values above. Alone it took 0.15 to 0.25 s. That is a development build at a load average above 70.
