# Hedging by the holders' backlogs

## Problem

Hedges had 5% of a reader's bytes, and waited for three times the latency of the other holders. In a restart that latency is the whole
restart, because a rank sends most requests at once. At full size, 90% of the bytes had moved after 38 s, and the rest took 41 s more.

Decoding is not free. A rank of another decomposition selects about half of a stripe, so each decoded byte costs 1 + 15 x 0.5 bytes: its
*amplification*. With four slow racks of 32, two stripes in five also have more slow holders than parities.

## Options

A queueing model had the geometry of `unequal-racks`: fair queueing by host and connection, one round of requests, and no processor time.
Entries are the time over the limit and the bytes per byte, as means of three seeds.

| a read hedges | equal racks | four slow racks that change | three at half the rate | one at a tenth |
|---|---|---|---|---|
| never | 1.11; 1.00 | 2.09; 1.00 | 2.24; 1.00 | 7.78; 1.00 |
| after a gap since its last reply, if a probe of a source is quick | 1.11; 1.00 | 1.85; 1.29 | 1.58; 1.23 | 1.67; 1.25 |
| the same, almost without the gap | 1.28; 1.20 | 1.90; 1.59 | 1.77; 1.51 | 1.69; 1.55 |
| **by reported backlogs** | 1.11; 1.00 | 1.61; 1.36 | 1.49; 1.27 | 1.35; 1.20 |
| the same, cancelling the late request at once | 1.11; 1.00 | 1.88; 1.30 | 1.35; 1.18 | 1.34; 1.18 |
| the same, but a late holder that delivers stays bypassed | 1.11; 1.00 | 1.82; 1.33 | 1.49; 1.26 | 1.35; 1.20 |

With exact knowledge of all queues the model reached 1.57 in the second column, so 1.5 seems out of reach with two parities.

I first built the probes, with a memory of each holder's delay. On real processes equal racks then fetched 1.27 bytes per byte instead of 1.10: under fair
queueing a latency says little about a queue, and one probe often finds an idle server in a busy pool.

## Design

- A server divides the bytes of its unanswered reads by its recent rate. That **backlog** includes the waits for devices and memory, which the link's
  schedule does not see. It sends it when the reader's own extrapolation is wrong by a quarter, usually in the packet of a reply.
- A read hedges a holder whose backlog exceeds the sources' mean backlog times the amplification, by 0.5 s and by a quarter of its wait. Dense reads therefore leave a slow
  holder first. Hedges lengthen the sources' backlogs, which ends them, so they need no budget.
- The late request stays queued until the decoding is complete, because the holder may recover or a source be slow too. A cancelled read now also leaves the device's queue.
- A paused process or a starved machine reports nothing. It is hedged after 3 s of silence, and a read of one or two holders first probes a source. This replaces the probe for
  pauses, so a large first read from a paused holder waits for the map, or for 3 s, instead of 0.1 s. A gap of 0.5 s without the silence [slowed restarts on equal machines](unequal-racks-measurements.md).

The model missed that ranks read in several rounds, so that queues refill. A source's report that had "drained" made the pool look idle, and equal racks
fetched 1.18 bytes per byte. Reports now count in full for up to 2 s.

## Lookups

An analyst's get also waits for a lookup, and a starved machine leads one group in 32. Each log record now carries the last epoch of the leader's committed state, and a backup
answers reads at or below it, unless an intent overlaps or [an abort may be uncommitted](bugs/objects/backup-relies-on-uncommitted-abort.md). The backup's own last epoch would not do: it includes records that a failover may drop. A client asks a backup
after 0.2 s and four times its recent lookups' latency, so a lookup costs at most four requests. The latest epoch of an idle group is known only to its leader.

## Measurements

Development builds on four cores of a host with a load average of 140 to 680. Those cores were saturated, so that `unequal-racks` took 1.7 times its limit even with equal
racks and without these hedges. Its times are therefore **no measure of the links**, and its target is not shown. Each entry is one run.

| | without these hedges | with them |
|---|---|---|
| `slow_rack_delays_restart`, s; healthy 4 to 6 | 20 to 31 | 9.7 |
| `unequal-racks`, same pool: s; link bytes per byte | 23.3; 1.22 | 20.0; 1.59 |
| equal racks, same pool | 13.2; 1.11 | 13.8; 1.13 |
| `unequal-racks`, whole job against the earlier build | 20.9; 1.12 | 22.9; 1.49 |
| equal racks, the same | 18.1; 1.13 | 13.6; 1.15 |

Equal racks thus fetch about 2% more. Where processors are the limit, hedges cost time as well: a backlog does not show that the readers' host is saturated.

On separate machines these hedges did not end by themselves, and doubled a restart's bytes. They now have [a bound](restart-overload.md).
