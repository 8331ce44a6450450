# Failure handling under overload

## Problem

A rehearsal with 2,000 ranks and 40 servers on 10 machines passed. The first run with 40,000 ranks and 512 servers on 64
machines collapsed: 128 servers were marked down, and ranks timed out in their flush. Opening 720,000 connections made the
network lose packets, and each reaction to that added traffic. Clients polled for maps, dialled further servers, reported
silent ones and encoded their stripes again. Servers ran up to 64 investigations each, and all of them used the pool
service's leader as a relay.

## Options

| option | verdict |
|---|---|
| longer timeouts everywhere | Not tried. It would slow every failover in every pool. |
| scale timeouts by late answers alone | Not tried. A healed partition also causes late answers, and would delay the detection of the next fault. |
| a long poll for maps | Not tried. It removes polls, but no reports, dials or investigations. |
| scale by a server's count of client connections, and in the detector by late answers too | Built. A pool with few clients behaves as before. |

The *load factor* is the connection count divided by 128, from 1 to 8, and travels with each map reply.

## Runs

One run each, on different machines, with the job of [docs/scaling.md](../docs/scaling.md). The runs differ too much to
time a single change.

| added | result |
|---|---|
| nothing | The first checkpoint failed. `status` also named wrong clocks, because the reference time stops 30 s after the last majority. |
| the load factor | Two checkpoints passed, with 2 exclusions. The restart failed: three connects timed out, and the read gave up as if the fragments were lost. When the ranks then exited, the factor fell to 1 while their resets still filled the network, and about 190 exclusions followed. |
| reads retry such connects; the factor is held for 30 s | Checkpoints of 49 and 31 s, and a verified restart of 39 s. 220 exclusions, 143 of them in one second: the leader confirmed a backlog of reports all at once, with two pings each. |
| a second confirmation with relays | 18 exclusions of healthy servers. In the third checkpoint, with a machine lost, one rank timed out on one server, about 15 s after the network had become calm. The presumed cause is TCP's backoff; it was not confirmed. |
| a connection that is silent for 12 s is replaced | Everything passed (783fcc2), with 31 exclusions of healthy servers. |

One further run ended with a wrong attribute. That was the benchmark: its expected value depended on the variable count,
which is lower for readers.

## Against the targets

| target | measured | result |
|---|---|---|
| 80% of plain TCP with the same fan-out | 82% with new connections, 121% with readers, 95% with a machine lost | met in one run; unpaced TCP is no upper bound |
| no client error | none in the last run | met in one run |
| no server above 1.2 times the mean's bytes | 1.13, 1.19, and 1.29 with a machine lost | missed with the loss |
| no server above twice the median's requests | 5.3 in the first checkpoint, then 1.3 | missed in the first; the server was not identified |
| saturation excludes nobody | 31 exclusions | missed |

Congestion from other traffic is not covered, since it raises no load factor. `tcp_fanout` beside an idle pool caused about
110 exclusions.
