# Budgets for the reactions to delay

## Problem

The third release ran 40,000 ranks with 0.7 MiB each ([overload](overload.md)). These runs have 8.4 MiB per rank, 327 GiB per
checkpoint, on the same 512 servers and 64 machines. The machines are unequal, and their network is tunnelled in software on
the ranks' cores, so it is limited by packets as well as by bytes. [Grants](receiver-grants.md) schedule each server's payloads,
but a machine's link also carries its 625 ranks' traffic, handshakes and polls.

Every timer that was tuned for a fast failover sent more packets when the round trip grew. On the slowest machines that
lengthened the round trip further.

## Checkpoints

Single runs. Each fix was measured together with the others of its row.

| run | result | cause | change |
|---|---|---|---|
| 1 | Failed, with 22 exclusions. 164 servers called themselves slow. | One machine made 973,000 retransmissions and 157,000 dials. | The bounds of the retransmission timeout follow the handshake's time. A process races at most two dials. Map polls are 16 round trips apart, up to 4 s. A slow verdict needs longer evidence while probes are late. |
| 2 | Failed, with 9 exclusions and 50 slow verdicts. | One machine's round trip exceeded the connect timeout of 5 s, and 400,000 retransmitted SYNs kept it there. Stripes that had waited in advancing queues had no timeout left at the next map change. | A connect has 20 s, and its race follows the last handshake. A new map restarts a retry timeout, for up to four timeouts in all. |
| 3 | Three checkpoints without a client error or a wrong exclusion: 84, 102 and 133 s. | | |

Run 3 still had 233 slow verdicts and 631 changes of speed. The target was none on healthy servers. Some of these machines
were indeed slower than their peers, so the count of wrong verdicts is unknown.

## Restarts that failed

27,000 ranks read the third checkpoint with one machine's servers down. **No attempt succeeded.**

| attempt | cause | change |
|---|---|---|
| 1 | Six healthy servers failed the check that they serve requests. Reads that had waited in queues got no retry. | The check's interval follows the measured delay. A read waits for a holder's readmission. |
| 2 | No exclusion. But 74 changes of speed stopped groups, which could not reach the pool service within their clients' timeout. | No speed changes while the common silence timeout exceeds 2.5 s. My first version used the longest timeout of any server, with which a lossy server would have blocked its own marking. |
| 3 | No change of speed. After a minute, several machines became silent for longer than any timeout, and servers were marked down. | None. |

In attempt 3, one sampled machine had 104,000 sockets and sent 100 MB/s. Within 40 s its TCP memory then rose from 20 MB to 330 MB,
and its output fell to a quarter. Servers closed 43,000 connections in all.
A fourth attempt had a timeout of 300 s. I stopped it after three minutes of reading: the sampled machine had sent only
12 MB/s for over a minute. So the collapse sustains itself, and a longer timeout is no remedy.

Afterwards I erased all disks and reused the pool's id. Every new server took the same server for the leader, and `pool format`
did not finish until all were restarted. The erased servers had kept a hint of the old pool alive among themselves, and a hint
counted as a formatted pool. Now a server without state passes no hint on and forgets one after 3 s, and hints carry their pool's lineage.

### At the third release's size

Checkpoints of 26 GiB then passed on the same machines. The third was lost to my setup: `--kill-at` needs reachable metrics ports.
**Both restarts failed**, each with one machine's servers down. In each, another machine became silent or unreachable within a
minute. The sampled machine had 89,000 sockets and almost no queued bytes, and servers closed 6,215 connections for lack of a
handshake within 20 s. So at this size connections are the suspect, not payloads.

The third release had passed this restart on other machines ([overload](overload.md#runs)), so I suspected a regression.

## The cause

Eight machines with the same ranks per machine reproduce it at an eighth of the cost, once one machine's link is capped.
With 512 servers there, the third release failed the restart even without the cap, where this code took 17 s. So it was no regression.

**My guess, too many connections, was wrong.** The capped machine offered up to 70 MB/s to a link of 25 MB/s. A late reply
stopped counting against its server's window, so that a paused reader would delay nobody. Under loss every reply is late, and the
servers then sent without feedback. The handshakes that starved were a consequence.

3,375 ranks restart 3.2 GiB from 128 servers, 8 of them down, with one machine at 200 Mbit/s. Without the cap this takes 14 s.
Single runs:

| change | seconds | MB that the capped machine sent |
|---|---|---|
| none | 42 | 1,170 |
| a window of stripe reads per process, adapted to their latency | 45 | 1,080 |
| such a window of connects instead | failed | 1,179 |
| each server keeps a window per client host, which late replies count against for 2 s; at least 256 KiB | failed | 1,116 |
| that, and TCP's backoff bounded by 1 s in handshakes and 2 s afterwards | 34 | 1,212 |
| those two, and the window of stripe reads | 33 | 1,242 |
| the host window alone, but down to **one reply**, and with late replies counted for 6 s | 28 | 648 |
| that, and the bounded backoff | 26 | 681 |

The last two rows fill the link. Both client windows were dropped: a rank's lookups already pace its connects.
The backoff is bounded by 3 s, as a compromise with the first checkpoint run above.

At 80 Mbit/s the link stayed full too, but three of three runs failed: of about 350,000 connections, a few were silent for 30 s
by chance. So an answer that takes over 1 s now extends its session's timeout, up to threefold. My first version counted a prompt
answer to a map check on a connection with a held request, which an existing test caught. With the extension, one of two restarts
passed at that rate, in 98 s, and a checkpoint failed. That link carries one 60,000-byte packet per writer every 4 s.

With these changes the restart on 27,000 ranks passed in both runs, on staggered columns. At `2d4902b` a checkpoint with one
machine's servers killed took 76 s and its restart 84 s, with 285 slow verdicts. `7af56d3` has stricter verdicts, and gave
[the completed run](main-job-concurrency.md#before-compression) with 29. The failed attempts had 3-D blocks and other machines, and were not repeated.

`bench/tcp_fanout.c` with the same bytes and fan-out failed on all 64 machines, so there is no plain TCP figure to compare with.
The manual's rows for capped disks precede the stricter verdicts and the renewal of grants.

## Costs

- A failure that follows a late answer takes up to 90 s to report instead of 30 s. A late refusal, or a suspended client, counts too.
- New maps restart a call's timeout during its first four timeouts.
- The kernel derives from the bound of the backoff when it gives a connection up: after about 14 to 39 s. The session then reconnects.

## Not built

- **A window per client host for writes**, [built later](bugs/network/congested-host.md). A server cannot tell a paused sender from a congested one. In a checkpoint the capped machine
  briefly offered six times its link's rate; the checkpoint still took 30 s, with the link full.
- **Shared connections for the ranks of a host**, which would divide the sockets and handshakes by the ranks per host.
