# A benchmark with unequal racks

**Problem.** At full size, two to four server machines lost half of their processor time and set the time of every checkpoint. Which ones changed during the job.
Every case on one host had equal links, or one fault that lasted, so a change to the tail could be measured only on 96 machines.

**Design.** `bench/run ranks unequal-racks` has 32 racks, of which four have 20%, 33%, 47% and 60% of the rate. Every 3 s the rack that has been slow for longest recovers, and a random one takes its rate.
The parameters were fixed before any improved build existed.

| choice | alternative | reason |
|---|---|---|
| a network namespace per rack | loopback links | Those do not limit the connections that a server opens, so rebuild from a slow rack would be free. They also pass through [one kernel thread](projection.md). |
| fixed fractions that move | random fractions | The sum of the rates is constant, so the limit is one division and the seeds are comparable. |
| the restart begins at step 4 of the schedule | one schedule by the clock | A faster checkpoint would otherwise change the restart's racks. |
| a delay in a TUN device, as an option | `netem` | Many kernels lack that module. The delay grows by 0.5 s per second, since a sudden one counts as silence. |

**The rate.** The links must be the limit of a development build on four cores, within a minute. Single runs of the build before the changes; time over the limit:

| Mbit/s; ranks | equal racks: checkpoint; restart | unequal racks | verdict |
|---|---|---|---|
| 40; 400 | 1.36; 1.48 | 2.6; 2.5 | The cores are the limit: 30 CPU s in 9 s. |
| **20; 256** | 1.15 to 1.23; 1.23 to 1.30 | 2.15; 2.7 | 26 CPU s in 10 s. |
| 16; 196 | | 4.1; 2.5 | Over a minute, with six maps and 2.2 link bytes per stored byte. |

**Baselines** for the seeds 1, 2 and 3, alternating, with a load average of 90 to 230 on 32 cores. The limits are 9.4 s and 8.4 s.

| | 0.6.0, release | 29d6ec18, development build | target |
|---|---|---|---|
| checkpoint | 2.22, 2.09, 2.24 | 2.16, 2.06, 2.11 | 1.3 |
| restart | 2.41, 2.39, 2.36 | 2.29, 2.19, 2.63 | 1.5 |
| link bytes per stored byte: checkpoint; restart | 1.07 to 1.11; 1.14 to 1.27 | 1.07; 1.14 to 1.63 | |
| new maps per checkpoint or restart | 0 to 2 | 0 to 3 | |

With equal racks 0.6.0 took 1.18 and 1.25.

**With a delay**, 0.6.0 took 9.1 and 3.2 times the limit (`--slow-delay 1`, one run, cores 96% busy). The begin took 23 s and the commit 24 s. With 0.3 s and 64 ranks each took 6 to 7 s, in both builds.
So each lasts about 20 times the delay, which suggests that many round trips in series. The delay first ran in a thread of the driver, which stalled for up to 2 s on a loaded host. As a process it stalled for at most 0.24 s.

**Limit.** A slow link is not a starved processor: the servers of a slow rack still compute at full speed. A fragment of 150 kB takes 60 ms on a healthy link and 300 ms on the slowest.
