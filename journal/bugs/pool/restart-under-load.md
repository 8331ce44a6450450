# A restart of all servers failed a running job

**Found by** [two runs at full size](../../main-job-time.md#earlier-runs-on-other-machines), and reproduced by a sweep on one host.

**Causes and fixes.**
- A poll of the voters waited 50 ms for those beyond a majority, and 2 s for a majority, and then discarded the calls. A throttled voter came and went between polls, and each change repeated the survey.
  Voters that were 2 s late never answered, so nobody was elected. A call now outlasts its poll, and its answer counts until the next is due (`raft/status_poll.rs`).
- A silent rack makes each survey take 2 s. The grace period of 5 s began after the first one, and ended only after another. It now begins with the majority, and ends a repeated survey.
  The election followed the last voter's start after 9 to 19 s in two runs before, and after 6 s in one run afterwards.
- A read gave up after half of its timeout, because its estimate for another attempt included the lookup that had waited for the outage. It now repeats under a new map.

**Not tried.** Serving before the registration: a restarted server has no incarnation, and its groups need a swap at the pool service anyway.

## The sweep

`pool_restart_during_checkpoints`: 18 servers in nine racks and 8 ranks in C, a dev build, and three or four runs at once on four cores of a loaded host. Each rack is down for 3 s, after a change of a weight.
The case explains the faults. Each figure is one run's slowest step in seconds. In every run that passed, all groups were served and no healthy server stayed down.

| spread in s | further faults | before | with the first two fixes |
|---|---|---|---|
| 0; 3; 10; 20; 30 | none | 4.3; not run; 12.4; not run; 4.3 | 4.0; 5.6; 6.7; 4.0; 5.1 |
| 0; 3; 10 | stopped | not run; **read failed**; not run | 11.1; 11.8 and 10.9; **read failed** |
| 20; 30 | stopped, burst | | 9.2; 11.9 |
| 3; 10; 30 | stopped, throttled | not run; **commit timed out**; 5.9 | 17.2; 21.8 and 24.3; 15.2 |
| 20; 87 | stopped, throttled, burst | | 9.2; 12.7 |
| 10; 30; 87 | starved, burst | | 14.6 and 14.3; 7.4; 8.0 |
| 10 | stopped, starved, burst | **commit refused** | **commit refused** |
| 5; 10; 20, with 72 servers | none; stopped, throttled, burst; starved, burst | | 9.6; 18.6; 7.2 |

Both failed reads had the third cause. In the refused commits, the stopped rack and the starved server were three down holders of a stripe, which is beyond its parities.
With that fix and the [one rule for timeouts](../../one-timeout-rule.md), nine further runs passed: 5.5 s at a spread of 0; stopped, 12.4, 14.1 and 14.4 s at 3, and 18.2 s at 10; stopped and throttled, 23.0 s at 10
and 27.5 s at 30; starved with a burst at 10, 14.0 s, and 12.1 s beside a stopped rack.

## Open: it still fails on several machines

With all these fixes, 512 servers on eight machines were killed 6 s into a checkpoint of a quarter of the full job, and started 3 s later. **The job failed**: groups were unserved for 30 s, waiting for the pool service
or copying their index, while clients made 1.2 million connects. By the servers' logs, the start itself was no cause: a leader was elected 3 s after the first start, and all but four servers had registered 3 s later.
But the leader changed 9 s after that election and twice more, and 12 s after the first change 59 servers were marked down. The probable cause is the overload by reconnecting clients and failovers, which one host did not reproduce.
That is not confirmed, and no fix was tried.

## Three late voters

With the leader and two more voters late, of 24 servers, the slowest step took 23 to 25 s at 1.3 s, before and after. At 2 s it failed before, and now takes 32 to 33 s. At 3 s it still fails.
An entry takes about two round trips, probably because openraft has one append in flight per voter, and beyond its lease of 3.5 s a leader accepts none. Omitting the confirmation before a verdict on lateness saved about 1 s.
Pipelined appends were not tried. The test is `three_late_voters_fail_no_call`.

**Questions for many machines.** What loads the server machines after such a restart, and which step of a failover waits? Does the job survive with the fixes?
One host cannot show it: it loses no packets, and its ranks take the servers' cores.
