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

One run each, on different machines, with the job of [docs/operations/scaling.md](../docs/operations/scaling.md). The runs differ too much to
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

The run that passed, with 25.75 GiB per checkpoint:

| phase | seconds | begin; define; put and flush; commit | plain TCP, s | busiest server: bytes / mean | requests / median |
|---|---|---|---|---|---|
| first checkpoint, which opens 720,000 connections | 35.0 | 0.4; 2.2; 30.9; 1.6 | 28.7 | 1.13 | 5.3 |
| second, while 512 ranks read 6.4 GiB of the first | 19.9 | 0.6; 1.8; 15.9; 1.6 | 24.0 | 1.19 | 1.3 |
| third, with such readers, and one machine's 8 servers killed at 51% | 25.3 | 0.6; 1.3; 22.1; 1.3 | 24.0 | 1.29 | 1.3 |
| restart on 27,000 ranks, with those servers still down | 45.2 | | | 1.44 | 1.2 |

Checkpoints write 1.4 to 1.5 device bytes per byte, because each rank has a single short stripe. The restart reads 4.1,
including the concurrent rebuild, and a restarting rank holds up to 197 sockets and 15 MiB.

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

## Measured delay replaces the load factor

The load factor had three defects. Foreign traffic did not raise it. It outlasted a job, so a later rank waited 5 s for a
dead contact. And it slowed exactly the jobs for which a fast failover matters: a silent server added 4 to 12 s.

| reaction | now | budget |
|---|---|---|
| silence timeout | 0.5 s plus four times the own scheduling delay, or three times the highest recent answer delay; at most 6 s | 20 pings per timeout, however long it is |
| spread of the delays | every datagram carries the three highest, with a half-life of 4 s | 3 entries |
| report | a datagram, repeated while the map lists the suspect | 8 in 0.8 s; the leader confirms 16 of each finding at a time |
| confirmation | 0.4 timeouts, with up to 14 witnesses; 5 more if three servers are silent, 2 more if the suspect still sends | one ping for a witness that answers |
| a client's wait for a map | one request that its contact holds for 0.5 s | 2 per second |
| a further contact | after 80 ms or three times the last latency, then at tripling intervals | one dial per 1.5 s in the end |
| a client's report of silence | after 10 s; the servers' probes are faster | 3 per 2 s |
| a lost SYN | a second attempt after 250 ms | 2 attempts at a time |
| a group's failover without a new map | after 10 s only if a backup is silent, otherwise after 60 s | |

One server makes five probes per second, too few to notice congestion before it accuses somebody. Sharing the peaks makes
the whole pool's probes the sample. The earlier objection to measured delay was that a pause or a healed partition also
causes late answers. So two late servers raise only their own timeouts, and answers of excluded servers do not count.

| option | verdict |
|---|---|
| a timestamp in each report, so that it expires | Not built. A wrong clock would stop all exclusions. A datagram cannot wait in a socket for a partition to heal. |
| an exported handle names the servers that are down | Not built. A session now fetches the map 50 ms into a late first request, which also serves programs without handles. |
| servers push map versions on data connections | Not built. A rank that waits only for the silent server has no other busy connection. |
| a hold of several seconds | Not built. The contact may be the silent server, and the hold bounds how soon that shows. |

### Runs

36 servers with 50 Mbit/s links and 512 KiB queues, 125 ranks, faults by nftables. The host had a load average of 150 to 280,
and its disk was nearly full, so the servers reported space pressure. Healthy checkpoints took 9.7, 10.8 and 10.7 s; each
difference is from the healthy run before it, so its noise is about 0.5 s.

| fault | until the exclusion | added to the checkpoint |
|---|---|---|
| one server at 40% | 1.03, 1.00, 0.98 s | 1.4, 2.0, 1.2 s |
| one server at 95% | 0.83, 0.85 s | 0.8, 0.1 s |
| one server, before the checkpoint | 0.99, 0.91, 0.91 s | 0.7, -0.5, 0.3 s |
| two neighbours at 40% | 1.30, 1.19 s | 2.8, 0.5 s |
| the pool service's leader at 40% | 1.29, 1.38 s | 1.9, 1.4 s |
| all servers cut off for 40 s at 40% | no exclusion | the remaining 60% took 7.2 s instead of 5.8 s |
| half of the servers, likewise | 4.6 to 8.1 s for the first eight | 8.5 s instead of 5.8 s |
| 30% loss on two servers, one of them the leader | no exclusion | unfinished after 70 s, without the detection of slow servers |
| 256 foreign flows on every link, with queues of 1.3 s | no exclusion in three runs | |

The detector alone, with the earlier transport and clients, excluded a server of an idle pool in 0.84 s instead of 1.95 s. Behind
lossless, long queues it took 1.49 s instead of 1.63 s, because it measured those queues. The held map request was not timed alone.

The target of 0.7 s at 40% is missed in these runs. Some of the cost is no delay: the 18 groups of the silent server get 18
substitutes, and if nothing was committed yet, each receives 1/18 more, which is 0.55 s here. The rest was not analysed.
The run with 720,000 connections was not repeated for this section.

### What went wrong

- **A delay above the timeout was never measured.** With foreign flows on one link only, and on only some of its paths, that
  server was excluded as unreachable in one of two runs, as it was by the earlier detector. Its direct answers arrived
  after their investigations had ended. An investigation now listens for 4 s more, and waits longer if relayed pings are
  answered. Three further runs had no report.
- **A new leader confirmed its predecessor's silence again**, which took 0.4 to 0.5 s. It now reuses the confirmation that it
  made as a voter.
- **Both ends of one broken link were excluded**, because the longer link tests of their two reports overlapped. Each was the
  other's witness, so both returned at once. The test passed; its longest call of 11 s showed it. Only the first verdict counts now.
