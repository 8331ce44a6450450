# Grants on a network that stalls

## Problem

On 36 links of 200 Mbit/s behind 2 MiB queues, [grants](receiver-grants.md) reached 59% and 61% of the links' rate, with about 40,000
drops per run ([release-4-measurements](release-4-measurements.md)). Lossless links reached 90%.

## Causes

I sampled the queues, TCP's counters and `ksoftirqd` once per second. Single runs on an idle 32-core machine, 512 and 343 ranks:

| variant | checkpoint; restart | drops | mean window |
|---|---|---|---|
| unchanged; the machine's first run had 65%; 71% | 77%; 74% | 19,689 | 1.1 to 2.6 MB |
| window fixed at 384 KiB | 81%; 77% | 51 | |
| and a grant timeout of 400 ms | 80%; 77% | 0 | |
| one fragment at a time | 77%; 75% | 0 | |
| 384 KiB, 400 ms, BBR and the kernel's retransmission timeout | 80%; 73% | 0 | |

- **The window caused the drops.** I had suspected late senders, the start and spurious retransmissions. But the window followed
  the least delay of a round, and a network that stalls and catches up empties its queue once in every round.
- **Packets limit the rate.** The emulated links share one kernel thread, which handles about 125,000 packets per second. A fragment
  took 39. Linux sizes its offloaded packets by the round trip, and a connection that is opened among 9,000 others keeps
  sending two segments at a time. The same holds for any network that is tunnelled in software.
- **9,000 handshakes** take 0.5 to 1 s of that thread at the start of each job.

## Changes

| change | reason |
|---|---|
| The window shrinks if most transfers take over 10 ms and six round trips from first to last byte, while they overlap. | The median delay to the first byte would also count the senders' scheduling, and collapse the window of a fast link with busy clients. It was not built. |
| A connection's small replies are granted together, up to 256 KiB. | Fewer partial packets. 1 MiB was no better (81% against 84%). |
| A client sets `SO_RCVLOWAT` for the rest of a large reply. | It woke 15 times per fragment. |
| A handshake's acknowledgments travel with its messages. | Three of its nine packets were bare acknowledgments. |
| The kernel accepts a whole fragment at once. | One wakeup less. Not timed alone. |

The second to fourth were only measured together. On 8 saturated cores, with the new window and no drop, they raised 63%; 60% to
72%; 61%, with 11% fewer packets. On 32 cores the first four gave 74% to 82%; 82% to 84%, and 0 to 79 drops.

Where packets are no limit, on 8 idle cores with 100 Mbit/s and 256 and 180 ranks, single runs gave:

| condition | checkpoint, s | restart, s |
|---|---|---|
| healthy | 9.05 (90%) | 8.40 (86%) |
| 256 KiB queues, with 26,000 drops | 9.24 | 8.34 |
| one link at a quarter | 9.44 | 8.53 |
| 15% loss on one link | 9.50 | 8.97 |
| a server silent at 40% | 9.26 | 9.84 |
| at 95% | 9.52 | 13.34 |

## Senders that resume together

A machine's first run, in which the ranks stall on first touches of memory, still had 29,000 drops once in two runs, and reached 56%.
The server grants about 1 MiB more every 30 ms while nobody answers, and must, because senders may be paused for good. So the sender now
asks the kernel how long a grant has waited in its socket, and after 60 ms renews it instead of sending.

With all 125 ranks paused for 1 s, on 18 links of 100 Mbit/s and a loaded host, three alternating runs had 6,492, 5,008 and 4,120 drops
without renewals, and none with them. The checkpoints took 6.7, 7.1 and 7.0 s against 6.7, 6.6 and 7.0 s.

**That was not the cause in the first runs.** With untouched memory for every run, three alternating pairs reached 72%, 67% and 62% with
renewals and 63%, 70% and 66% without, all with 7,000 to 28,500 drops. Their restarts reached 76% to 79%. The window grew to 7 to 13 MB while
most grants expired, because the few prompt senders showed no queue. A window above 1 MiB now shrinks if a quarter of its grants expire.
That rule has a test, but **those runs were not repeated**. On 18 links of 200 Mbit/s with 256 ranks it changed nothing: 89% and 84%; 93% to 95%, no drop.

## Faults at 200 Mbit/s

On 32 idle cores, before renewals. The healthy runs after the machine's first took 10.5 and 10.2 s; 9.0 and 9.1 s.

| condition | checkpoint, s | restart, s |
|---|---|---|
| a server silent at 40% | 10.9, 10.9, 11.0 | 10.6, 10.4, 9.6 |
| at 95% | 10.6 | 12.8 |
| one link at a quarter | 10.4 | 9.1 |
| 15% loss, in an earlier series | 10.4 | 9.1 |

The suspected stall of 50 s did not recur in five silent runs. With writes discarded on 128 servers, warm checkpoints reached 8.2 to
8.9 GiB/s with grants and 8.4 to 8.9 without, and first ones 7.4 to 8.2 against 8.2 to 8.8 (three alternating runs).

## A window per client host

An expired reply no longer counted, so every server kept sending to a host whose own link was congested. With 128 servers and one
of 8 machines limited to 200 Mbit/s, that machine was offered up to four times its rate, and a restart took 42 s or failed.

Late replies now count against their host, whose window they halve. With a floor of 256 KiB and a charge that lasted 2 s, the restart
still failed. With a floor of one reply and 6 s it took 27 s, at the link's rate.

- A paused reader must not stop its host. So a reply is charged only while the kernel has its packets in flight. My first version
  charged every late reply until the socket proved a pause, and missed those that had not reached the socket; an existing test found it.
- A model-labelled review noted that one connection with lost packets stopped its host for 6 s. One connection per host is now
  released after 1 s. The congested restart was not repeated with that.

## Small transfers

Fair queueing took its virtual time from the last finish tag. Hundreds of equal fragments share that tag, so a new small transfer
waited for all of them. The link and the device's read queue now use the start tag. Readers of up to 64 KiB also have a reserve of
16 MiB beside the reply budget. Both have tests, and neither was timed.
