# Receivers schedule the bytes

## Problem

Every sender could have one fragment in flight at every server ([flow-control](flow-control.md)). With 512 ranks, 36 links of
200 Mbit/s and 2 MiB queues, fbaf202 reached 28% of the links' rate in a checkpoint and 21% in a restart. On separate machines
it failed in 8 of 9 runs, because log replication starved.

## Options

| option | verdict |
|---|---|
| credits in bytes per connection | Not built. They know nothing of targets, and cannot refuse a stale map before the payload. |
| a window of the measured rate times a fixed delay | Not built. A delay that covers slow senders overflows a 2 MiB queue at 1 Gbit/s. |
| an acknowledgment message for each reply | Not built. It costs a message, and waits for the reader's process. |
| **an announcement and a grant per fragment; replies paced by the kernel's count of unacknowledged bytes** | Built. |

The window follows the *least* delay from a grant to its first byte in a round, because that of the promptest sender shows
the queue alone. Packet loss shrinks it too.

## Measurements

Single runs of the shaped benchmark on idle 8-core machines, unless a count is given.

| change | result |
|---|---|
| grants and paced replies | The links run at 100% between the start and the tail, with no dropped packet at 100 Mbit/s. With 256 KiB queues they run at 97 to 100%, despite 23,000 drops. Whole checkpoints reached 64 to 80%: the rest was page faults at the start, and unequal groups at the end ([first-groups](first-groups.md)). |
| CUBIC instead of BBR | With BBR, 6 of 31 restarts at 200 Mbit/s stalled for 10 s or more. The sockets showed a pacing rate of 350 kbit/s and a gain of 1, which is BBR's mode for a policer. No run with CUBIC stalled. With the processor saturated, CUBIC drops more packets. |
| 36 separate machines at 200 Mbit/s, before groups were dealt in turn | No error. Checkpoint and restart reached 76% and 74% of the nominal rate with 288 ranks, where the busiest server had 1.22 times the mean, and 80% and 76% with 2,808. |

Grants cost processor time where the link is no limit. 128 ranks, zero-copy, writes discarded, 8 cores; GiB/s, alternating runs:

| | 36 servers | 128 servers |
|---|---|---|
| no grants | 2.9 to 3.2 | 3.1 to 3.5 |
| grants | 2.3 to 2.4 | 2.0 to 2.2 |
| a minimum window of 4 MB | 2.3 to 2.4 | 2.2 to 2.6 |
| standing windows from headroom | 2.5 | 2.2 to 2.3 |
| senders counted at their announcement, without headroom | 2.3 and 2.6 | 2.4 and 2.6 |
| **both** | 2.9 and 2.9 | 2.5 and 2.8 |

The first guess was the two extra messages. The profile showed page faults instead, 13% of all samples: early receipts saw few
senders and opened large windows, so each rank encoded all its stripes into new parity buffers. With 128 servers a fifth is
still lost. One rank did not lose (0.83 to 0.89 against 0.71 to 0.74). Paced replies cost a restart from memory about 8% (two runs).

## What failed

- A standing window that grew with every round without a queue. A slow start looks like that, and the run with it dropped
  8,600 packets. *Headroom* needs large payloads to have arrived whole, which a saturated link never shows.
- Growing the window whenever grants went unanswered. A stalled client host then released about 45 MB at once. It now
  stops at 1 MiB.
- The [review](grants-review.md) found four more faults of the schedule, each of which has a test now.

## Limits

- Only the server's link is scheduled. A client host whose link is the bottleneck relies on TCP ([congestion-budgets](congestion-budgets.md)).
- In the model of `link/simulation.rs`, senders that are all up to 30 ms late reached 81% of the link, and a round trip of 80 ms 59%.

[link-stalls](link-stalls.md) has the later changes, among them a window per client host, and [link-hierarchy](link-hierarchy.md) the present order of grants.
