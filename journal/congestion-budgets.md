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
| 3 | Three checkpoints without a client error or a wrong exclusion ([figures](../docs/scaling.md#figures)). | | |

Run 3 still had 233 slow verdicts and 631 changes of speed. The target was none on healthy servers. Some of these machines
were indeed slower than their peers, so the count of wrong verdicts is unknown.

## Restarts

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

The third release passed this restart in two runs ([overload](overload.md#runs)), on other machines. It was not run on these,
so **a regression is not ruled out**. The next step is that comparison. The candidates are the read-ahead, which connects to more
servers at once, the shorter retransmission timeout, and the connect timeout of 20 s, which now exceeds the 12 s after which a
client replaces a silent connection. Most of the errors name that replacement.

## Costs

A model-labelled review found these by reading the code. None was reproduced or changed.

- A read with three silent holders can take two timeouts, because the wait for readmission starts its own. Changing maps can
  extend any call to five.
- One lost SYN raises a connection's maximum retransmission timeout from 1 s to about 10 s, for its whole life.
- An overloaded leader stops all changes of speed, including its own.
- One unrelated late server can extend the exclusion of a server that answers only probes to 96 s.

## Not built

- **A window per client host.** Each of a machine's 422 ranks reads all its 12 MiB ahead at once, from about 120 servers. A server
  paces its own link, but nothing bounds what 504 servers send to one machine. This is one suspected cause at the larger size; it was not isolated.
- **A budget for reconnects.** A client replaces a connection after 12 s of silence, and repeats its requests, whatever the delay.
- **Shared connections for the ranks of a host**, which would divide the sockets and handshakes by the ranks per host.
