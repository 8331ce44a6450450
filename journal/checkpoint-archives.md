# Archives of checkpoints

## Problem

The only export decoded a checkpoint in one process, at 0.35 GiB/s and 2.1 CPU s per GiB, and could not resume: three days for 120 TB.
Its import lost the time and the pin.

## Decisions

The alternatives below were reasoned about, not built.

**Records are stored units, not variables.** Piece tables and block indexes have addresses relative to their streams, so nothing is decoded.
Raw keys and values would be simpler still, but a unit's dkey and checksum depend on the container, the object and the count of groups.

**The manifest is copied, not merged again.** A new commit from the flush records would need those of disk format 3 converted, and would search
for overwritten units that are already gone.

**The export renumbers the first groups.** With the old ones, a checkpoint from 20 groups would load about 26 of 512. An import cannot be told the
numbers cheaply, because each part would need the stream table. But a first group is taken modulo the count of groups, so consecutive 16-bit numbers
are even in every pool. The numbering starts from the first stream's random name, so a second export changes nothing.

**No plan is stored.** Every part derives the same files from the snapshot's metadata, and the archive's id covers that division. Aggregation merges an
array's written boxes, so the plan uses only each chunk's bounds and element count, which it cannot change.

**Files do not follow streams or parts.** A file per stream would make 40,000 of any size, and a file per part would tie a repetition to its count of
parts. Up to 96 equal files divide evenly among the usual counts, and 4 GiB fits one upload to S3.

**The import's beginning has two fences.** All parts may free the earlier incremental arrays, and a slow one must not delete those that a fast one has
created. So that step has the token S - 1, and creating anything needs the fence at S.

**Its commit removes the data in one atomic write**, where a job's commit uses one per group. A slow part can create a second candidate after the
promotion, and that must not have the completion records without the data.

**One lease of 7 days is shared by the parts.** A reader's lease ends with its process, so retention could delete the source between two parts, or
while a requeued job waits. A named expiring snapshot would keep the bytes, but not the checkpoint that a later part has to select.

## Measurements

One run of `bench/run routed transfer`, with the dev profile on a busy host: 0.95 GiB, links of 200 Mbit/s, and the archive on tmpfs.

| | seconds | share of the links' limit | CPU s per GiB | peak MiB per process |
|---|---|---|---|---|
| export, 1 part | 41.4 | 99.7% | 4.5 | 140 |
| export, 8 parts | 5.6 | 92% | 4.7 | 139 |
| import, 1 part | 46.7 | 99.5% | 3.2 | 216 |
| import, 8 parts | 6.2 | 93% | 6.7 | 154 |

On unlimited loopback, three exports and imports of 2 GiB ran at 1.9 to 3.1 GiB/s and took 1.5 to 1.7 CPU s per GiB, over two thirds of it in the kernel.
That misses the goal of 1 CPU s. No disk or release build has been measured.
