# The pool decides that a server is slow

A stripe needs all its receipts, so one bad server sets the time of a checkpoint. On 36 servers with their own links, one link
at a quarter of the rate cost a factor of 2.6, and 15% packet loss 3.0 to 3.5. The [first design](#the-first-design-each-client-avoids-a-member),
in which each client avoided a member, did not help there: a rank sees a few stripes, and commits still waited for the server.

## Options

| option | outcome |
|---|---|
| each client avoids a member | Built first, and removed. It needed a factor of 8, and resent whole stripes. |
| redirection: a writer sends a late unit to another group | Not built; rejected by arithmetic. Of 36 servers, one is in half of all groups, so the other half would take all units. A server that shares no group with it is in all of those, and gets twice its load. Each late unit is also sent twice, 18 fragments instead of 1, and the commit still closes the 8 groups whose index is on the slow server. |
| mark it down | Its fragments are rebuilt during the checkpoint, and stripes lose a parity. |
| a state in the map | Chosen. One fragment of each waiting stripe is sent again, and readers know whom to decode around. |

**Substitutes.** One spare per group gives some servers several slots more. So a group gains up to 18, which rotate per stripe; a
test bounds the busiest server's excess by 3/N from 19 servers on. They remain members in the state `Recovered`, because rebuild
would otherwise copy their fragments back.

**Index roles** reuse the linked failover, whose witness is backfilled while the group serves. On leaving, the copy therefore
follows the handover: copying first would keep the slow replica in every commit. On return it precedes it, in the state `SlowBackup`.

## Detection

Each server judges itself, from summaries that random peers return with UDP probes. A central judge would need ten reports per
second from each of 512 servers. Latency and replication lag are not evidence of a low rate, because the queue of a healthy pool
collects at its busiest server too. The evidence is the rate under backlog, against the peers' last saturated or peak rate.

All runs had 36 servers, 216 ranks and links of 100 Mbit/s behind 2 MiB queues, on 32 cores with a load average of 130 to 270
from other work. They are single runs, and the transport changed between them, so only the counts are comparable.

| rule for links | healthy servers called slow, by run |
|---|---|
| the rate under backlog of the last 0.3 s | at least 2; 0; 0; 9; 1; 1; at least 3; 1 |
| the upper quartile of 2 s, and a probing load from 8 peers | 0 in 5 runs |

I had assumed that a backlog means a full link. But healthy links fell to 3% of their rate for up to a second while transfers waited.
A probing load separates the cases well: it measured 12.1 and 12.2 MB/s on wrongly accused servers, and 3.1 MB/s three times on the
slow one. The two changes were not measured apart. Devices got the quartile too, after the host's real disk stalled under modelled
ones, and at least three healthy servers were called slow in one of two runs.

Loss is measured with trains of probes, of which only the answered ones count. Trains of one probe were a mistake: they can show no
loss, so in a model of general congestion the peers looked clean, and three of 20 servers accused themselves.

| condition | from the load to the verdict | checkpoint; restart, s | healthy run beside it |
|---|---|---|---|
| 15% loss | 0.6 s from the fault, before the load | 12.0; 9.7 | 12.4; 9.5, with false verdicts |
| link at a quarter; first with the probing load requested over TCP | 2.6 s | 12.8; 9.4 | 10.9; 8.8 |
| the same, requested by datagram at the first doubt | 2.4 s, including the job's start | 11.2; 10.1 | 11.8; 8.6 |
| modelled disks of 20 MiB/s, one of 5 | 2.1 s | 9.3; 7.5 | 9.0; 8.0 |
| the same, one of 15 IOPS | 2.2 s, including the job's start | 9.9; 7.9 | 9.0; 8.0 |
| one of 5 MiB/s, with the quartile for devices | 4.8 s, including the job's start | 9.6; 7.8 | 10.4; 7.7 |
| 15% loss from the commit on | 0.8 s from the fault | restart 11.4 | 8.6, earlier |
| link at a quarter from the commit on | 3.7 s from the fault, including the restart's start | restart 11.8 | 8.6, earlier |

Foreign TCP flows, two lossy servers and a disk that slows down only for the restart were tested in the unit tests' model alone. In the model without noise, a verdict on a rate takes at most 1 s.

## Verdicts in a congested pool

With 40,000 ranks on 64 unequal machines, a run had 285 verdicts: 132 on read rates, 100 on send rates and 50 on receive rates. They
clustered on some of the machines, which also ran the ranks, at 5% to 60% of the median rate. In the model, eight random peers also agree
by chance, and two such samples sufficed. Verdicts that the leader had refused were accepted 20 s later.

- A server remembers, over 3 s, how often its peers differ widely, lose packets, are late, or look slow themselves. The required
  duration grows with the cube of that fraction, to 20 s. A plain threshold let chance verdicts through in the model's first second.
- In such a pool a rate must also be below half of the lower quartile, times the ratio of the quartiles. Probing loads and loss tests stop, and
  evidence that the leader has not accepted is withdrawn.
- A link between 55% and 65% of its peers needs 4 s. A healthy one on 8 saturated cores was marked at 59%.
- A slow server tests its recovery only once the load has ended, or after 3 minutes.
- The leader's gate on changes ignores its own scheduling delay, and a service check uses its own suspect's timeout.

The cost is that a disk at a quarter of the rate can go unnoticed among very unequal servers. These rules were tested in the unit tests'
model, and not on the 64 machines. On equal modelled disks, before them, 15 IOPS cost a factor of 1.02 and a quarter of the rate 0.97 (single runs).

On 36 one-core machines with links of 200 Mbit/s, a restart of 2,000 ranks had 14 changes of the map and reached 64%. Six runs with these
rules had 0, 4, 0, 3, 0 and 3, and reached 69%, 65%, 65%, 69%, 75% and 68%. **Both targets are missed.** The last four also required a read or send
rate below 33% of peers that disagree, because a disk at its cap of 20 MiB/s had been compared with bursts of 61. The verdicts were not the main
cost. For the first 12 s a sampled server had no idle time, and its largest item was first touches in the reader thread, which runs far
ahead of the link. A lower priority for that thread, in the last run, did not help. Pacing it by the link's backlog was not built.

## A hung device

A server restarts without a device whose write hangs for about 5 s while another works. At first that was permanent. A
model-labelled review pointed out that a trim on all servers at once would then remove more than two fragments of a stripe, so the
device now returns after 10 s of prompt writes. `execve` waits for a thread in uninterruptible sleep; such a server is down until
the kernel ends the write.

## Limits

- One slow device of several keeps its index replicas, because the devices of groups are fixed for an incarnation.
- Servers on one file system need 4 s of evidence, because their shares of it vary.
- A rate that drops in the middle of a load is found about 1.5 s later than one that is low from the start.

## The first design: each client avoids a member

A stripe needs all its receipts, and on 20 servers 90% of the stripes include any one server. With every disk limited to
50 MiB/s and one to 5 MiB/s, a 10 GiB checkpoint took 117 s instead of 12. Figures are from separate virtual machines:
20 servers, 10 client machines, 1,560 ranks at queue depth 1.

### Telling a slow server from a busy pool

The first idea was to compare receipt latencies. It fails on paper: ranks wait for their writes, so the whole queue collects
at the slowest server even if that is only 10% slower, and its latency is then many times its peers'. Comparing current
rates fails too, because every server then delivers the slow one's rate. Releasing the in-flight budget does not open that
loop, since at queue depth 1 the ranks themselves are the window.

What differs is the rate that the peers *have shown*. A checkpoint starts with a burst, which they absorb at full speed. So
a member is slow if most waiting stripes wait for it alone for three ticks (0.6 s), and it meanwhile delivers a small
fraction of that peak. A member that delivers nothing gets 3 s: it may be paused, and then a new map means sending one
fragment again, not whole stripes.

The stripes that wait for it are encoded again without it, and the connection is closed. Otherwise the fragments in the
socket buffers would delay the commits of the groups that it leads. The slow server stays an index replica. I expected to
have to move those too, but without fragments its disk has little to do: its commit latency was 0.6 ms. That holds for a
limit on bandwidth. A disk with a high latency per operation was not measured, and would delay 4 of every 20 groups' commits.

### Results

| | first checkpoint, s | second, s | stored / live |
|---|---|---|---|
| healthy | 11.83, 12.04; 11.83 | 11.77; 11.66 | 1.1250 |
| healthy, avoidance off | 12.01 | | 1.1250 |
| slow disk, avoidance off (one run) | 117.35 | | 1.1250 |
| slow disk, divisor 4, one-core servers | 14.81, 15.02, 14.52 | 12.44, 12.48, 12.47 | 1.1325 |
| slow disk, divisor 8 (chosen), two-core servers | 14.15, 14.23, 14.31 | 12.41, 12.48, 12.43 | 1.1325 |

The second checkpoint is at its limit: 19 disks write 17/15 bytes per byte, or 1.06 times as long. The first also sends
the waiting stripes again, and writes 1.29 device bytes per byte instead of 1.14. The last two rows differ in machines and
in other changes to the write path, so the divisor does not explain their difference. After `wait`, aggregation had
rewritten nothing more: 15+2 wastes 0.7%, and avoidance is refused where it would waste over 1/32, that is below 10 servers.

### The first threshold was too low

With "below a quarter of the peak", nothing triggered on equal machines. Another set had two machines with a third of the
others' TCP rate, and there it did, because a single tick overstates the peak.

| unequal machines, checkpoint seconds | divisor 4 | avoidance off |
|---|---|---|
| 20 servers | 4.92, 4.95, 5.37, 6.34, 6.90, 7.70 | 6.69, 7.55 |
| 64 servers | 6.10, 6.20, 6.31, 6.63, 6.73, 6.73 | 5.85, 5.90 |

A gain at 20 and a loss at 64 do not justify narrower stripes on a pool with nothing broken, so the divisor is 8. On the next
machines, stored / live was then 1.1250 at 20 servers, and at most 1.1252 at 64 and 256. The unequal set was not available
for a repeat.

### Limits

Each client process learns for itself, and again after 60 s of activity, so a job's first checkpoint always pays. A process
with one rank has only its own stripe as evidence; that case was not measured. A flag in the pool map, set from the servers'
own disk counters, would cover both, and would let `status` keep listing a server that clients have made idle.
