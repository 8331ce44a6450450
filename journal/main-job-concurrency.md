# The main job's concurrency on release 0.6.0

**Question.** Do 40,000 rank processes on 512 servers write compressed fields, with readers and a silent rack, without a failed call or a false verdict?
The shares by host, the compressed streams and the verdicts on flapping and slow servers have run with at most 1,536 ranks and 44 servers.

**Why many machines.** One host allows 32,768 threads, and the job has 5 million connections. Ranks in waves show the commit's cost, but not the congestion
that caused the false verdicts of the last such run. That run's 64 machines with 8 cores had no memory to spare, so this one has the same size.

**Method.** Each machine is a fault domain with 8 servers and 625 ranks. A rank puts 400 columns of the storm's fields, 7.7 MB in all, and flushes. The plan had three checkpoints,
512 readers, one machine's servers paused from 40% of the last, and a restart on 27,000 ranks. The network is tunnelled on the same cores.

**Result.** No run completed its first checkpoint, so the later steps did not run. No fault had been injected.

| commit | machines | failure after 30 s |
|---|---|---|
| c61b3f2c | One needed three times the others' processor time, and had 95,000 TCP timeouts against about 1,000. Its servers received 2 to 3 MiB/s against 50, and answered pings after 4 to 11 s. | Groups with a replica there were "waiting for servers to store its index". |
| 2991e7a0 | the same | The pool service did not answer. |
| c61b3f2c | That one was replaced. Several others, that of the pool service's leader included, had a fifth to a half of their processor time stolen. | The flushes got no ticket. The leader kept its role, and 3,049 reports of silent servers changed nothing. |

In both runs of c61b3f2c the map stayed at its first version. Late answers extend the detector's timeouts up to twelvefold, while a call fails after 30 s. So a rack that
is late, but not silent, costs more than a dead one. `late_rack_fails_checkpoint` reproduces the leader's case on one host.

**Wrong guess.** I suspected a regression, until 0.5.0 failed on the same machines. One failure of each does not show that they are equal.
A job that ends with the MPI helper's commit needs no ticket, but the benchmark flushes explicitly.

## Before compression

An earlier release completed such a job once, with 328 GiB of staggered columns. Its checkpoints took 83 s, 104 s with readers and one disk at 25 MiB/s, and 109 s with readers and a silent machine. The restart took 97 s.
The readers' 99th percentile was 14 s. No healthy server was marked down, and ten were marked slow.

## With the verdict on late servers

**Question.** Does the same job complete now that late servers are excluded? One host reproduces a late rack, but not machines that become late under the job's own
congestion, nor whether that congestion causes false verdicts. The size is the same, for the same reasons.

**Result** of a5475ee6: every call succeeded, and the readers and the restart verified every element. [scaling.md](../docs/operations/scaling.md#figures) has the figures. The silent machine was marked
down as late, not as silent. So were 29 servers of five other machines, for 16 to 33 s each, and 17 were marked slow. No fault had been injected there. Those machines had 144 to 481 s of stolen processor time in five minutes, against a median of 105 s;
so they were probably late. The map changed 79 times.

**Second question.** The first version of that verdict made data unreadable with three late fault domains, so it now marks further ones slow instead of down. That run had
four at once. Does the job still complete with the final rule, and with the shares of devices?

**Result** of 84da8808, on other machines: no. The median machine had 165 s of stolen processor time in a run of three minutes, and two had over 700 s, half of all their time.
The first checkpoint completed in 65 s, while 16 servers were marked down as late. In the second, one rank failed with "storing a stripe made no progress within timeout=30s", after a refusal
for an old map. Its own machine had just been marked down as late, answered pings after 5 s, and had 243,000 TCP timeouts. So that rank probably could not fetch the map; it keeps no log that would confirm this.
The run was not repeated. With other machines and another commit, the two runs do not show whether the changed rule matters.

**What is left.** Excluding a machine's servers does not help the ranks on it, and nothing here ran ranks and servers on separate machines. A rack's eight verdicts can also take eight maps, each of which refuses all stores in flight.
