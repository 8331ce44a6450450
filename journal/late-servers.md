# Servers that answer seconds late

## Problem

Each late answer extended a server's timeouts, and any answer refuted a report of silence. So a rack whose packets took 4 to 11 s stayed in the pool,
also as the pool service's leader, while every log record waited for it. That [failed the run with 40,000 ranks](main-job-concurrency.md). [The bug's entry](bugs/network/late-rack.md) has the symptoms.

## Options

| option | outcome |
|---|---|
| a late server reports itself, like a flapping one | Built earlier, and not kept. Its reports wait in the same queue, or are dropped. |
| a lower cap on the timeouts | Not built. It brings back the false verdicts [under general congestion](overload.md). |
| the leader counts accusations from several servers | Not built. It needs a proof that each accuser is prompt, and the leader may be the late one. |
| a confirmation per report, as for silence | Not built. A new leader would repeat each, and every confirmation would ping its own witnesses. |
| all voters measure the reported servers continuously, against common witnesses | Chosen. A report is only a hint, so a late reporter can accuse nobody. A successor of the leader has its verdicts already. |

A *lag* is the count of rounds of 250 ms since the last round that a server has answered. That one number covers delay and loss, needs no history, and omits
the time in which the voter did not run. A suspect is pinged directly and through a prompt witness, so one bad path proves nothing.

The threshold is relative: four times the rounds that two thirds of the witnesses need. The first plan was a fixed 1 s with witnesses under 250 ms. In a
pool whose healthy round trips are 0.5 s, that would never give a verdict. Above 1 s for the witnesses there is none, because a new map then only adds load.

The budget is an eighth of the failure units, and two or three in a small pool. The large run had five late machines of 64. Lasting lateness now has [a larger one](bugs/network/late-votes.md).

## Down or slow

A late server [is now always slow](few-maps.md), except in a pool that lacks other index replicas. This section has the earlier steps.

At first, every late server within the budget was marked down. The assumption was that readers still ask a down holder if they cannot decode without it. But a client
closes its connection to a down server after 1 s of silence, which is shorter than any late round trip, and a commit counts such a holder's fragments as lost. With three of 24
servers 2 s late, a read and a commit failed with `DataUnreadable` after 30 s. So they did with one dead server and one late rack of nine, where a rack holds two fragments of a stripe.

| option | outcome |
|---|---|
| a budget of two fragments | Not built. Further late servers would stall their groups again. |
| clients and commits probe down servers | Not built. A server with a hung disk answers too, so a commit could replace a readable checkpoint by an unreadable one. |
| readmit a late server as slow once three are down | Not built then. Its delay was not measured while it was down, so it would be excluded as silent at once. [It is now](bugs/network/suddenly-late-server.md). |
| slow instead of down, where a stripe could get a third down holder | Chosen. A slow server has no index role and gets no new fragments, and its stored ones count. |

The commit now takes 0.3 s. The read took 17 s in the first pool, with a queue that drops nothing; a full one passes no large packet. `late_servers_make_data_unreadable` tests the second. In `late_replicas_block_groups`, the second rack is now slow, and writes take 3.4 s.
Behind a full queue, the slow servers then reported a flapping link within 10 to 60 s, and were marked down for that. The leader now ignores such a report while the server is slow for lateness.

The verdict on silence has no such limit. With five of 40 servers 4 s late, the replies lengthened their common queue until all were silent, and the read failed.
The 512 servers of the large run have not run with this rule.

## Three other causes

- **A late server accused healthy ones.** It recorded its delay against its own unit, which extended the timeouts that others had for it, but not those that it had for others.
  Its own delay now extends all of them. The cost: a server detects silence more slowly for about 12 s after an outage of its own link.
- **A broken link was blamed by counts,** and on the accused in a tie. If only one end answers within 0.5 s, the other is now at fault.
- **A readmission used the longest timeout in the pool,** which was the late server's own. In the simulation, a server with a sudden delay of 1.3 s was excluded as silent,
  readmitted, and excluded as late: 8.1 s in the pool. With the common timeout it is 1.0 s.

## Simulation

24 servers in 8 racks, with delays of 1.3 to 10 s, and 10% loss in a third of the runs. A gradual delay passes 1 s after 5 s. Seconds in which a late server was in the pool, of 60:

| late | sudden | gradual |
|---|---|---|
| a server or a rack, with or without the leader | 0.8 to 1.4, as silent | 8.4 to 9.8 |
| two racks, one with the leader | 1.2 to 8.5 | 8.7 to 8.9 |
| five racks of 40, while other round trips are up to 0, 0.3 and 0.8 s | | 8.8, 7.8 and 17.5 |

No healthy server was excluded, and nobody when all were late. A delay below 1 s is left to the [comparison of speeds](slow-members.md), which the simulation lacks.

Reports first accompanied every third round of an investigation's pings. A delay just above 1 s was then often answered before one was due, and a rack took 10 to 12 s.
My guess was that siblings had been dropped from the measurement; adding them with each report changed nothing.

## Real processes

18 servers on four cores of a host with a load average of 70 to 100.

| case | before | now |
|---|---|---|
| `late_rack_fails_checkpoint`: the slowest checkpoint with the leader's rack, and with another | 40 to 108 s, or failed; 25 s | 6.6 s; 6.0 s |
| `late_replicas_block_groups`: the slowest write | failed after 30 s | 2.9 s |

A sweep with the same checkpoints, one run each, for 40 s. No healthy server was marked down or slow:

| delay | the slowest checkpoint |
|---|---|
| sudden, 2 or 10 s, one or two racks | 1.4 to 1.9 s |
| gradual, to 1.3 or 10 s, one or two racks | 5.8 to 6.4 s |
| gradual, to 0.5 to 1 s: the rack is marked slow | 5.5 to 12.5 s |
| gradual, to 3 s, three racks with the leader's | failed. Three late voters alone fail it, and so did three racks with one voter, whose stripes were unreadable |

At 0.9 s, checkpoints first took up to 50 s. A server that suspected itself probed so often that its table of 32 batches forgot each before the answer arrived,
which ended the suspicion. The table is now bounded by age alone. Lowering the threshold to 0.5 s instead would have marked slow links down.

So a late rack still costs more than a dead one, by the 3 to 4 s of its measurement, and by the delay before it reaches 1 s.
