# Few maps: one policy for late and slow servers

## Problem

[Three checkpoints at full size](main-job-time.md) had 24, 60 and 36 maps, and up to 48 running servers were down. The leaders' logs show four causes:

- The 16 servers of a starved machine reached the verdict on lateness over 1 to 8 s, in up to 12 maps. Up to two machines were marked down, which started a rebuild.
- Without load they answered promptly, were readmitted in up to 11 maps, often during the same checkpoint, and were late again.
- A slow server returned in two steps, and the leader committed one step per map. That made over 100 maps in an idle pool.
- Late machines raised every server's timeouts to 6 s, and made the pool count as congested, which dropped all reports of slowness.

## Repaired verdicts alone

Commit c3d90782 names the observer in each delay sample, and under congestion accepts one unit's reports per 10 s. It was the rival of writers that move fragments to standing substitutes.
`bench/run ranks unequal-racks`, as times over the limit, alternately, on four cores of a host with a load average of 160 to 230:

| seeds 1; 2; 3 | checkpoint | its maps | restart |
|---|---|---|---|
| before (29d6ec18) | 2.33; 2.11; 2.26 | 0; 3; 0 | 2.43; 2.36; 3.00 |
| repaired verdicts | 3.83; 2.12; 2.27 | 7; 0; 1 | 2.50; 2.33; 2.52 |

**It gains nothing there.** A slow rack lasts 12 s, and among unequal peers evidence needs 4 to 20 s, so there are few reports to drop. The first run also used twice the processor time.
In `late_probes_keep_slow_server`, the checkpoint took 15 s in one run and 39 s in another, against 40 to 55 s before. One of the two servers returned during the faster one.
So writers move fragments, and verdicts serve the index roles and the servers that are too late to be of use.

## Options

| option | outcome |
|---|---|
| batch the exclusions for lateness | Not built. Each still starts a rebuild, and takes a parity from 18 of 32 stripes. |
| a late server is slow, not down | Chosen. It also deleted the count of down holders per stripe. A pool without four other index replicas still marks it down. |
| wait 1 s for a unit's other verdicts | Built, and dropped for lateness: a single late server then missed the simulation's bound. The voters include siblings that are late in three rounds instead. |
| two verdicts mark the whole unit | Chosen, for causes that a host or an uplink can share. Healthy siblings return after their hold. |
| 2 to 8 s between maps, and 8 s under congestion | Built first. Five late racks count as congestion, and stayed for 14.3 s instead of 8.8 s. Lateness now waits 0.5 to 2 s. |
| a return on evidence under load | Not built. Only the job's own load starves such a machine, and a failed trial costs the job two maps. |
| holds of 15 s, times four per relapse, and returns only to an idle pool | Chosen. |
| always two steps for a return | Kept only from 16 MiB of index per server, as for a readmission. |
| flapping as slow | Not built. Its outages are mostly silence, which must change the map at once. |

Delays of and from slow units no longer raise the common timeout, and slow servers are no witnesses. Otherwise three late racks would slow the detection of a silent one twelvefold.
A late voter now stays reachable until it is replaced, so the pool service waits only 0.1 s for a slow one. Readmissions wait up to 2 s for the unit's other servers.

## Results

In the simulation, three racks of 32 that are late only under load cost 3 to 5, 3 to 4 and 1 maps in three checkpoints.

One run at full size (45c8e46c) had nine collapsed machines of 32. Ten machines became slow in 7 maps, and none was down. The job failed for other causes, and the run showed two mistakes:

- Seven machines returned in 5 maps while clients still waited for collapsed ones. The other servers were idle, and over a quarter of the units were slow, which then ended the oldest holds.
  A late server now counts as load, the limit is a third, and the least hold always applies.
- Every client's contact investigated the slow servers: 10,040 times in 40 s, each with 6 s of pings and connects. Now 32 servers per slow one do, and random probes skip it.

## Probes

A suspicion has its full rate of speed probes for 1.5 s, then 40 per second instead of 112, and after a verdict 20. A loaded server sends 20 instead of 27. Probing loads back off from 1.2 to 10 s.
It keeps the full rate while fewer than six peers have answered recently, because fewer than three restart the suspicion.
Indirect pings start after a third of the timeout. No deadline changes. Batches of two probes failed: in the model, general loss then gave a false verdict.

Datagrams that a server received per second in the busiest 6 s of a checkpoint on unequal racks, without the answers to speed probes:

| | pings and acknowledgments | outage rounds | speed probes |
|---|---|---|---|
| before (2 runs) | 122; 157 | 30; 25 | 30; 31 |
| after (1 run) | 95 | 27 | 25 |

The control thread's wakeups over the whole run did not change: 61 and 63 per second. I had expected speed probes to dominate, but few servers have a suspicion there. Investigations of queued probes do.

## Limits

- A new leader knows no earlier relapses, and holds each slow server for 15 s.
- One permanently late server delays every return to 3 minutes after its verdict.
- With `--slow-delay 1`, a new rack is late every 3 s, which is about the time of a verdict. Some index replica is then always late, and `begin` timed out in one run each before and after the policy.

## A case that then failed

`late_rack_beside_excluded_server` passed before this policy, and failed in two of three runs on a loaded host with it. The late servers' round trip grew beyond 8 s, probably through the rebuild, so their access leases expired
and a read that needed them failed. Accepting late grants of the lease still failed one of three runs, and was not kept. [The fix](bugs/network/late-holder-unreadable.md) needed five further changes.
