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

## On several machines

With all these fixes, a job of 10,000 ranks on 16 machines still failed when its 512 servers on eight others were killed 6 s into a checkpoint, and started 3 s later.

**Questions.** What loads the server machines after such a restart? Does the job survive with the fixes? One host cannot show it: it loses no packets, and its ranks take the servers' cores.

**Causes and fixes**, from each machine's counters per second. A machine passes only about 50,000 packets per second.
- Every waiting stripe, report and map poll redialled on its own schedule, and a map fetch tried all candidates. Starting servers got 90,000 connects per second, each with a signature, and took 9 s to elect a leader.
  A client now repeats a refused connect after half of the refusals' duration, and at most after 8 ms per server of the pool. Once 16 were refused and none is open, all addresses share that delay (`connector/redials.rs`).
- Failure detection sustained the overload. Each server ran up to 32 investigations of reported or random peers, with pings, relays and connects: up to 240,000 datagrams and 10,000 connects per second, even after most ranks had failed.
  While the pool is congested, reports and random probes now start no check beside two running ones, and no test of large packets, whose finding was discarded anyway.
- Refusals used up the timeout although the groups advanced. A wait now deducts the time until the last sign of an advancing start, up to three timeouts (`session/src/pool_start.rs`).
  At first, any server's restart began a start. One in a restart loop then extended unrelated failing calls to four timeouts, which `new_maps_extend_failing_call` found. Most servers must now have restarted. The runs below preceded that change.

| run | stolen from the servers, % | registered; all groups served, in s after the kill | verdicts of down | checkpoint |
|---|---|---|---|---|
| before | 4 | 9 for all but four; not within 30 | 59 | **failed** |
| before | 20 in the first checkpoint | 16 for all but 25; only 280 of 512 within 70 | 175 | **failed** |
| with the fixes | 15 | 7; 28 | 0 | 51 s, against 18 s for the first |
| with the fixes | 4 | 6; 12 | 0 | 32 s, against 14 s |
| with the fixes, [at full size](../../main-job-time.md) | 20 | 7; 20 | 0 | 41 s, against 26 s |

The fixes were measured only together, and no passing run needed the third. The second passing run continued with a stopped rack and a verified restart. During that rack's rebuild, one running server reported its own link as flapping, and was marked down.

**Cost.** A client resumes up to half of the outage's duration later: on average at most 4 s with 512 servers, and 0.14 s with 18. In a congested pool, a fault that only reports reveal is found later.
A call that must fail after a restart of most servers takes up to four timeouts.

**What remains.** The ranks still opened over 300,000 connections per second for the first 3 s after the kill, and 40,000 afterwards. Their stores resume before the groups serve, and delay the failovers.
No rule forbids a verdict during a start: the fixes only remove the overload that caused them. The time until a server has registered still counts in full.

**Tests.** `refused_connects_become_rare_at_one_address_and_at_many_and_end_with_the_outage` and `a_start_of_servers_uses_no_timeout_while_it_advances_and_at_most_three_are_deducted`. The bound of the checks has none.

## Three late voters

With the leader and two more voters late, of 24 servers, the slowest step took 23 to 25 s at 1.3 s, before and after. At 2 s it failed before, and now takes 32 to 33 s. At 3 s it still fails.
An entry takes about two round trips, probably because openraft has one append in flight per voter, and beyond its lease of 3.5 s a leader accepts none. Omitting the confirmation before a verdict on lateness saved about 1 s.
Pipelined appends were not tried. The test is `three_late_voters_fail_no_call`.
