# Admission control for index memory and log space

## Problem

48 MiB of scattered puts exhausted 1 GiB on each server, and the servers then aborted again while replaying their logs.
A backup cannot refuse a record without stopping its group, so the leader must refuse before it logs.

## Design

Each backup reports its usage levels in every acknowledgment, and at once when they change. The leader classifies a
commit only while a level is raised. A refusal is not logged, so the same commit id succeeds later.

Abandoning an attempt writes a small record before it deletes anything. Admitting all small values would let a writer of
tiny values use up the reserve. A rate limit would let it crawl on without an error, because clients retry for 5 s. So
new small values get a fixed count per container, and replacements of existing values get their own.

## Measuring memory

| option | for | against |
|---|---|---|
| resident size or a counting allocator; not built | sees everything | counts up to 1 GiB of network buffers, so load alone would refuse writes; cannot be simulated |
| count of entries; the earlier trigger for dropping history | free | an entry takes 100 bytes to 10 KiB |
| byte counters in the index; chosen | constant time, equal on all replicas | needs calibration |

`crates/index/tests/memory.rs` compares the estimate with a counting allocator on nine workloads. The first constants
gave 1.01 to 1.14 of the allocated bytes on seven, 0.88 for tombstones, and 0.57 for versions of one key: each version's
expiry holds its own copy of the key.

## Headroom

Six servers with `RLIMIT_DATA` of 512 MiB, so a limit of 85 MiB, filled with scattered extents. Development build on a
loaded machine, one run each. Figures are MiB on the fullest server.

| state | estimate | peak resident |
|---|---|---|
| filled by 2 writers, 32,768 extents per put | 88 | 113 |
| after a restart of all | 88 | 223 |
| two servers down | 113 | 226 |
| filled by 12 writers, 1 million extents per put, first version | 193 | 260 |

A restart holds the stored logs, the sealed replica and the newly installed one, and needed 2.5 times the index. With the
reserve (1.25) and the groups of two failed servers (1.3), that is 4 times the limit. A sixth leaves a third for buffers.

The first version only counted a leader's entries in flight against its own limit. That was wrong: several leaders
admit at once for the same backup, and the last row is 2.3 times the limit. Now a leader's commits in flight get a
quarter of its unused memory. The cost is that one very large write is refused although it alone would fit. Credits
granted by each backup would avoid that, with another protocol to make safe across failovers.

With that rule, the 12 writers ended at an estimate of 120 MiB and a peak of 236 MiB resident. That run wrote incremental
variables, so it is similar to the first but not the same.
