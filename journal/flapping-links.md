# Flapping links, and fault domains that fail as one

## Problem

A stripe needs all its holders, and a log record all four replicas. So a server that is partly there cost more than a dead one. One link
of 20 that dropped all packets for 0.9 s of every second failed a 16 MiB checkpoint, which took 0.2 s with that link down for good. On 40 servers with links
of 50 Mbit/s, a domain that flapped turned 10 s into 44 to 53 s, and one at a quarter of its rate into 33 s. `status` said `healthy`.

- One answer ended an investigation, and nothing remembered it.
- The outage then counted as an answer delay, and tripled the timeouts. The flapping server also recorded such delays against healthy peers.
- Readmission needed one successful test.
- Three silent or slow servers meant congestion, although they were one rack.

## Options

| option | outcome |
|---|---|
| peers add up a server's unanswered time | Not built. A starved or cut-off observer would blame others, and a rack's ring predecessors are behind the same uplink. |
| the pool service's leader watches suspects | Not built. Its control thread is the bottleneck in a mass failure, and it can be in the flapping rack. |
| writers move a late fragment to a standing substitute, without a map change | Simulated, below. It does not help the index replicas. |
| each server measures its own outages | Chosen. It can accuse only itself, its history survives a change of leader, and it already asks for its own readmission. |

The simulation has 24 servers in 8 racks. One rack's uplink flaps, with all 49 pairs of outage and service periods from 0.1 to 10 s. A modelled job
stalls while it needs a member whose TCP connection is in backoff. Substitution starts after 0.3 s and is free, which favours it; the last 0.1 s of a checkpoint need the
index replicas. All three rows count a domain as one. Seconds, as median and maximum over the pairs:

| design | checkpoint with 6.1 s of work, from the fault on | slowest later one with 0.2 s of work |
|---|---|---|
| silence detection alone | 8.6; over 60 | 1.3; over 45 |
| with substitution by writers | 7.0; over 60 | 1.2; over 45 |
| with measured outages | 7.3; 11.4 | 0.2; 1.5 |

Substitution is best for the median first checkpoint, because it needs no second outage. But some periods resonate with TCP's backoff, and the commit then never ends.
It would also need substitutes in every group at all times, and send fragments twice in a saturated pool. It was not built in the product.

## Outages

Lost and late are different. A paused or starved peer answers every probe in the end, and a paused prober sends none. So a probe counts as lost only once
the answer to a later one is 0.2 s old, and an outage has the length of the planned intervals, not of the wall time.

After a late ping, a server probes six peers in other domains every 25 ms: one of them per round, and all after a loss. Three rounds without any answer start
an outage, and a nearly complete one ends it, or any answer if it was long. With 30% loss in each direction, a full round is lost with a probability of 1.8%. Random loss also stretches the interval, up to tenfold.
The six peers measure their own links meanwhile, and most must have under a third of the outages. So a flapping core switch excludes nobody.

Two long outages are needed, because one that has ended may never return. That costs a flapping link one more period than a dead one, if its outages are shorter than the timeout.

Two wrong guesses showed in the sweep:

- The rounds stopped at the first answers. An outage of 0.1 s is almost over when a ping is 50 ms late, so 0.1 s / 0.1 s was never found. A lost round now keeps them running for 3 s.
- Pings every 250 ms missed every outage of links with periods of 0.5 and 1 s, for the whole minute. The interval now varies by 15%.

A third: an outage first ended only after two complete rounds. On a loaded host, a service of 0.1 s is too short for them, so a rack at 2 s / 0.1 s
had one endless outage and was not reported. With pauses of up to 0.3 s in the simulation, its exclusion took 18 to 47 s. It took 14 to 30 s with one complete round and
reports that wait for no answer, and 10 to 14 s once any answer ends a long outage and one late answer at most doubles the interval.

A delay during which the relays were late too is now recorded against the observer's own domain.

## A fault domain counts as one

This holds for the count of silent servers that extends a confirmation, for the late servers that raise all timeouts, and for the limit of slow servers.
A domain with over a third of the pool does not count as one, because then the protection against congestion would be gone. Speed is compared with other domains only.

The leader confirms a report of silence for the suspect's whole domain, and commits one map version. The other servers get a whole timeout, or only the confirmation's
0.4 timeouts if all of them are silent. Voters do the same for a silent leader, and the winner of the election uses that result. Before that reuse, a new leader needed 2.2 s more
in a run with timeouts of about 1.5 s.

The cost: congestion that silences exactly one rack for 1.4 timeouts now marks it down, where it had 6.4. It returns 2 s after the congestion.

## Real processes

All runs shared a host with a load average of 50 to 850, on four cores, and are single runs.

| case | before | now |
|---|---|---|
| `flapping_server_fails_checkpoint`, 0.9 s / 0.1 s | failed, or took 48 s | the slowest of 36 checkpoints took 1.7 s |
| `flapping_rack_stalls_checkpoints`, 0.4 s / 0.4 s | not run | the slowest took 2.8 s, and 8.6 s under the highest load |
| 40 servers at 50 Mbit/s, one domain of four at a quarter of the rate: checkpoint; restart | 30 s; 37 s on eight calm cores | 17 s; 24 s, with the cores saturated |

The sweep on 18 servers has outages and services of 0.1, 0.4, 2 and 10 s. No call failed, and no other server was marked down. The slowest checkpoint took 4.5 s
with a rack. Two earlier sweeps had three failed calls, because connections kept their packet marks, so that the racks of earlier patterns flapped too. The runs with one server, at up to 11 s,
still had that defect. Several racks that flap together are beyond the failure model.

In the table's last run all four servers became slow, but three of them 4 to 5 s after the first. Those runs say little about the links' limit:
a healthy checkpoint of the earlier release took 4 times its limit on those cores. With links of 20 Mbit/s and 128 ranks,
checkpoints took 1.25 times the limit when healthy, 2.1 with a killed domain, 2.0 with a silent one and 2.3 with a flapping one; restarts 1.9, 2.2, 1.9 and 1.9.

## An idle host

The aim is 1.3 times the links' limit for a checkpoint during which a domain fails, and 1.9 times for its restart. The pool has 40 servers in ten domains at
50 Mbit/s, on tmpfs, with 256 writers and 216 readers. The leader's domain fails at 40% of the bytes. The limits are 9.9 s and 9.2 s.
Each fault had ten cores, which were at most 60% busy, and a release build without LTO.

| fault | checkpoint, s | times the limit | restart, s | times the limit |
|---|---|---|---|---|
| killed | 12.9, 13.2, 12.8 | 1.29 to 1.33 | 12.4, 11.4, 11.8 | 1.25 to 1.35 |
| a quarter of the rate | 12.0, 11.3, 12.0 | 1.14 to 1.21 | 16.0, 14.5, 14.6 | 1.58 to 1.75 |
| flapping, 2 s / 1 s | 11.2, 10.9, 10.9 | 1.10 to 1.13 | 15.3, 14.6, 14.7 | 1.59 to 1.67 |

0.5.0 took 29.8 s and 37.1 s with the slow domain, in earlier runs. A killed domain is at the aim or just above it: its commit takes 1.6 to 1.9 s, and the others'
0.1 s.

Later, with 16 cores per fault and three alternating runs, before and after the changes that include [busy executors](distributed-rebuild.md#busy-executors):

| times the limit | checkpoint, before | after | restart, before | after |
|---|---|---|---|---|
| killed | 1.28, 1.25, 1.14 | 1.27, 1.28, 1.25 | 1.37, 1.28, 1.51 | 1.23, 1.27, 1.29 |
| silent | 1.13, 1.09, 1.10 | 1.27, 1.22, 1.09 | 1.62, 1.65, 1.72 | 1.44, 1.50, 1.64 |

The differences between checkpoints are in the commit, which takes either under 0.4 s or 1.4 to 1.7 s, spread over all its steps. With a silent domain it was slow in two runs after the changes, and in none before.
Each run with a slow commit has a faster restart, which suggests that rebuild had begun at full speed before that commit. That was not traced.

## Healthy servers

Each trial had ten servers, checkpoints throughout, and 50 s. No call failed, and no healthy server was marked down, with:

- 12 writers behind links of 10 and 40 Mbit/s with queues of 12 packets;
- nine servers, or two, paused for 0.15 to 2 s at a time, or one that ran for 20 ms in every 320 ms;
- a flapping leader, or outages of 0.5 s on all links at once.

With three of 16 servers kept down for flapping, or one of eight beside two killed ones, a checkpoint stayed readable.
