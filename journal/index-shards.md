# Readers divide the deferred index

[bug-index-shard-claims.md](bugs/checkpoints/index-shard-claims.md) replaces the claims below.

## Problem

With 400 decompositions of 8 patches per rank, the commit [defers the directories](bounded-commit.md). The first export then built
all of them: 97 s and 1.4 GiB at 40,000 ranks on a loaded host, while the whole restart waited for the handle. Ranks that opened
the checkpoint themselves, and read-only analysts, loaded every stream's table instead.

## Design

The index transposes 128 million boxes from "rank to boxes" to "box to rank". Only the last option was built.

| who transposes | outcome |
|---|---|
| each writer, into buckets in all groups | 512 further commits per rank, within the checkpoint's time |
| the servers | They would have to know variables, and exchange data between groups. |
| every reader builds random missing parts, without claims | No reader ever polls, but 27,000 that start together each build a part: hundreds of times the work. |
| readers, on demand, with expiring claims | Chosen. An analyst builds one shard, and a restart builds all at once. |

A claim is a delay, not a lock: it expires 1.5 s after its last renewal, and any reader can build any shard. This is still weaker
than "no client waits for another", and [guarantees.md](../docs/use/guarantees.md) says so.

Shards of consecutive variables would build a shared decomposition once per shard. The commit therefore reads the spills of about
32 streams, and keeps variables together that have equal footprints there. The builder finds the exact classes.

One large decomposition is divided by streams. Dividing it by space would keep gets cheap, but each builder would scan all boxes.
With K ranges a build takes 1/K of the time and a get reads K times the pages, so K is at most about the square root of the
streams divided by 256. That needs about 100 GB of data at the default thresholds, so it was tested with tiny ones, and not timed.

## Measurements

`model_job -v 400 -p 8 -d 400 -e 2 -l 2 patches` on 64 servers and an idle 32-core host, one run each. The restarts are 32 of
the job's ranks at once, each with 3,200 blocking gets.

| | 8,000 writers | 40,000 writers |
|---|---|---|
| commit | 0.18 s, 7 MiB | 0.26 s, 31 MiB |
| open and export | 0.004 s | 0.004 s |
| an analyst's first point, which builds one shard | 0.45 s, 135 MiB | 1.3 s, 267 MiB |
| the same in the next process | 0.02 s | 0.02 s |
| 32 ranks that build all other shards | 6.3 s, 84 CPU s, 155 MiB | 19.4 s, 267 CPU s, 390 MiB |
| the same with the shards stored | 5.0 s, 66 CPU s, 60 MiB | 7.6 s, 74 CPU s, 67 MiB |

The total work rose from 137 to about 190 CPU s, because every build reads all flush records and summaries.

Storing the same part of each directory in one group was measured alone: 200 ranks of a restart of 4,000 writers' columns caused 14,166
requests instead of 16,385. The guess that it would also lower the highest count of a rank's connections was wrong: 22 before, 23 after.

## Wrong guesses

- A builder first reported every failure in its claim, so that the others would not fail one at a time. A model-labelled review found
  that one rank's timeout then made all ranks build the shard. Only errors that every builder would get are reported now.
- 800 patches of 32 bytes per rank were meant to time the division by streams. Such small pieces share 8 regions per stream, so nothing
  was deferred, and each get searched hundreds of tables. With 3,000 writers of 1,200 patches, one rank's restart did not end within 40 s.

## What is left

- A restart with read-only credentials builds every shard on every rank.
- Unpredictable gets of single patches cost about five dependent requests each, which is far more than the index for a whole job.
