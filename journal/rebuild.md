# Rebuild

## Problem

Failure, return, drain, extension and corruption all leave fragments missing or on the wrong server. Rebuild must find
every such fragment while thousands of writes are in flight, use most of the disk when the pool is idle, and cost a
running checkpoint little. `epochstore wait` must never return early.

## Design

Leaders no longer decode by themselves: see [distributed-rebuild](distributed-rebuild.md).

- **One pure function** (`plan_repair`) decides per stripe: copy, decode, repair in place, rewrite narrower, or wait.
- **No rebuild state.** A round starts only when the group's logged members equal the map's, so every later commit is
  already on the right servers and one scan finds the rest. A change of the group's servers cancels the round, which
  loses only the stripes in flight. The status is computed from the index and the map, not from a task's progress.
- **Verification per incarnation.** A holder can lack a fragment only after a restart or through corruption. The leader
  compares each holder instance with the index once, with ids only, and keeps the differences in memory.
- **Own fetches.** Reading through the session's stripe reader would have been shorter. But it would ask holders that
  are known to lack the fragment, then report them, and each report costs another read. Rebuild fetches exactly k whole
  fragments instead: it read 2.15 GiB to write 0.13 GiB.
- **A repair in place is not logged.** The index already names that holder.

## Yielding to clients

This was the first rule. Aggregation still follows it, [scrub](scrub.md) has its own pace, and rebuild now has [a budget](#a-budget-of-bytes-per-target).

A fixed rate is wrong for every machine but one. Instead, while a server sees client requests, it runs one background
operation at a time and then pauses for three times its duration. Load lengthens the operations, and so the pauses.

A 4 GiB checkpoint of 2,000 ranks on 36 servers, started 4.8 s after one was killed, so that it coincides with the
rebuild of an earlier checkpoint. Three alternating runs each, on a machine shared with builds (load average 126 to 224
on 32 cores):

| variant | checkpoint during rebuild | the healthy checkpoint before it | stripes rebuilt meanwhile, of about 2,000 |
|---|---|---|---|
| no yielding | 3.19, 3.10, 2.94 s | 2.93, 2.53, 2.15 s | all |
| **yielding** | 2.45, 1.91, 2.18 s | 2.43, 2.44, 2.63 s | 228, 121, 194 |

Yielding saves about 0.9 s per checkpoint here, and rebuild still advances. Stripes without redundancy also run one at
a time under load, but without pauses and before all other work. The pause factors (1 for aggregation, 3 for rebuild, 9
for scrub) were not tuned.

A client's fetch counts as activity when it arrives and again when it ends. A holder can queue a whole restart at once, and
would otherwise look idle while it serves that queue. With two servers down and one piece per rank (5 GiB), alternating runs
read 2.69, 2.56 and 3.12 GiB/s with this rule and 2.43, 2.39 and 2.48 without. On the standard trace, whose requests keep
arriving, it gains nothing: 3.09, 2.92 and 2.94 against 2.95, 3.32 and 2.99.

## A budget of bytes per target

The first rule treats one small read like a checkpoint, and analysts always read. Seven reads of 128 KiB a second cut
rebuild to 30% of its idle rate.

A server now meters its clients' bytes in a leaky bucket, with at least 8 KiB per request. Up to 8 MiB/s per target, rebuild
keeps its 128 MiB in flight per target. Above that it has 4 MiB, or 16 MiB for stripes without redundancy, and no pauses. It
also has its own queue, so that it does not wait behind a paused scrub.

`bench/measure_rebuild.py`: 24 servers on one disk, 1 GiB of data, development profile, four alternating runs. The machine was
shared with builds (load average 76 to 138 on 32 cores) and a rebuild took only 0.3 to 2.6 s, so the figures are noisy. Rates are
in MiB/s, and rebuild's rate is that of its device reads.

| | any request yields | budget |
|---|---|---|
| rebuild, idle | 1,748, 2,647, 1,617, 2,302 | 2,474, 1,236, 1,796, 2,139 |
| rebuild with 7 reads/s, each of 16 scattered ranges of 8 KiB | 511, 816, 552, 651 | 2,601, 1,036, 1,743, 1,906 |
| its share of the same pool's idle rate (target: 70%) | 29%, 31%, 34%, 28% | **105%, 84%, 97%, 89%** |
| the slowest of those reads, in ms | 202, 209, 108, 88 | 199, 517, 300, 130 |
| rebuild without redundancy, with those reads | 1,062, 787, 1,380, 981 | 1,900, 1,381, 1,434, 2,131 |
| rebuild while 32 threads write 1 GiB | 671, 309, 560, 608 | 1,193, 1,067, 960, 822 |
| those writers, which start 0.4 s before it | 708, 367, 789, 907 | 915, 691, 852, 801 |
| the same writers on the healthy pool | 965, 1,094, 963, 1,278 | 1,121, 369, 866, 1,364 |

Rebuild and the writers now divide the disk about evenly. The cost to the writers is below the noise of this table. In two
further pairs on fresh pools they wrote 903 and 1,058 MiB/s with the budget, against 1,121 and 1,234. The other cost is the tail
latency of reads, for a third of the time.

- **My first load did not reproduce the fault.** One contiguous read of 128 KiB reaches only one holder of a large stripe, and
  left the old rule 77% of the idle rate. The fault needs requests on most servers.
- **Writers that start with the rebuild do not slow it at first** (2,325 MiB/s in one run). The likely cause: admitted operations
  are not recalled, and this pool's whole rebuild fits in 128 MiB per target.
- **Not built:** metering the clients' bytes in flight on the device needs no threshold in MiB/s, but a server with a saturated
  link and a fast device would look idle. A token bucket for rebuild needs the hardware's rate.

The three constants were not tuned, the separate queue was not measured by itself, and nothing was measured on separate
machines or with several targets per server.

## Speed on an idle pool

Device bytes read and written per second, from the end of the 5 s grace period to a clean status. The machine was
shared (load average 50 to 123), so these are lower bounds. `bench/disk_limit.sh` gave 4.3 GiB/s for reads and 2.8 GiB/s
for new writes directly after the last two rows, and was not run around the others.

| case | stripes | GiB/s |
|---|---|---|
| 36 servers, 4 GiB in 64 KiB to 4 MiB pieces, first server killed | 1,908-1,983 | 1.34, 1.49 |
| the same pools, further servers killed one by one | 2,048-2,242 | 2.28, 2.02, 2.72 |
| four servers return; their share is copied back | 3,660 | 2.33 |
| 36 servers, 2 GiB in 64 KiB pieces | 14,431 | 0.44 |
| 18 servers, one killed: every wide stripe is rewritten as 15+2 | 4,018 | 2.24 |

That is 31% to 63% of the read limit for large pieces, a miss of the 70% target under these conditions. A profile of a
first rebuild was flat: half in system calls, 15% in page faults for buffers used for the first time, and under 7% in
checksums and coding. So the three checksum passes over each source byte (fetch, decode, encode again) were kept. The
64 KiB case made 52,000 reads per second of one 4 KiB fragment each, and a client's restart of the same data made
71,000. That suggests a limit on read operations, which merging reads of adjacent fragments would lift; it was not tried.

## Closing the gap to the disk

`bench/measure_pool.py`: 4.2 GiB read and 0.26 GiB written, which take 1.05 s at 4.4 GiB/s. Sampling the disk's counters every
millisecond showed three losses. The machine was shared with builds, so the counts are more reliable than the seconds.

| variant, cumulative | seconds | device reads | flushes |
|---|---|---|---|
| before | 1.83 | 47,000 | 2,558 |
| client activity expires by its own timestamp; one relocation entry in flight per group | 1.61 | 46,800 | 1,593 |
| relocations wait 100 ms to share an entry | 1.92, 1.49 | 46,700, 45,400 | 1,213, 1,194 |
| 128 MiB and 256 stripes in flight, instead of 64 and 64 | 1.50, 1.44 | 36,800, 36,200 | 1,142, 974 |
| also merging across 48 KiB instead of 32 (not kept) | 1.53, 1.71 | 34,500, 34,800 | 1,062, 1,102 |

- **The disk was half idle for the first 0.3 s.** I first blamed the spread of the new map. In fact a client request only set
  a flag, which the next background operation turned into 300 ms of yielding, however old the request was.
- **Logging stalled the reads.** With four entries in flight the pipeline did not poll its repairs, and nearly every stripe had
  its own entry, each a flush on four replicas. Repairs and logging now run side by side.
- **A shallow device queue costs flushes.** With 2 reads in flight per server instead of 64, stores committed sooner and in
  smaller groups: 5,904 flushes and 1.92 s.

All together, five alternating runs took 1.59, 1.81, 1.87, 1.80 and 1.61 s, against 2.05, 1.80, 2.08, 2.34 and 2.24 s before. The
last two pairs had `bench/disk_limit.sh` around them: 86% and 85% of what the bytes allow, against 66% and 60%. The disk read only
3.0 and 3.4 GiB/s then. On a faster one the 36,000 requests weigh more, and the share will be lower.

On an idle machine, three runs of `6fcd3ff` gave only 59%, 66% and 60% (2.29, 1.64 and 2.29 s), so **the target of 70% is still
missed**. That machine's host was busy during the first and the last.

The scan is in commit order already, so sorting it by location was not needed.

## Wrong guesses

- Comparing only the reachability and incarnation of a group's servers seemed enough to detect a change. But a server
  can skip map versions, for example while it is paused, and then sees an identical state although other leaders wrote
  to other members meanwhile. Rebuild now compares whole map entries, and also restarts when the index names a holder
  that it did not know.
- A leader's own clock seemed good enough for the generation of a new copy. After a failover from a faster clock it is
  below the expiry fence, and every relocation would be refused. The clock is now advanced to the fence first.

Both were found by a model's review, before the first run.

## Limits

A server that returns after its fragments were rebuilt elsewhere gets them copied back, although its old copies may
still exist. Reusing one would need a request that raises a stored copy's generation.
