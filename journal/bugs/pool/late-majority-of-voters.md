# Three late voters stop the pool service (open)

**Found by** a [sweep of delays](../../one-timeout-rule.md#the-sweep). With three of five voters 4 s late, calls fail for as long as the delay lasts.

**The wrong guess** was that no prompt voter becomes the leader. One does.

**Cause.** openraft refuses every write, a change of the voters included, unless a quorum has acknowledged a request that was *sent* within the leader's lease. The lease equals `election_timeout_max`, 3.5 s,
and has no setting of its own. So if the round trip to a majority exceeds 3.5 s, the leader can neither mark the late voters slow nor replace them. With one heartbeat in flight, refusals begin at half of that.

**Tried.** Election timeouts of 15 to 20 s, 20 s for a confirmation of the leadership, and 30 s for a change of speeds. `three_late_voters_fail_calls` then passed in two runs of two, with stalls of 60 and 76 s.
The calls outlasted their timeout of 30 s only through its deduction of queue time.

| step, in the faster run | seconds |
|---|---|
| from the first late answer to the election | 19 |
| the election, and the leader's first confirmation | 12 |
| the first map with slow servers | 8 |
| the first replacement of a voter | 16 |
| the two other replacements | 1 |

**Not kept.** Followers would refuse votes for 20 s, and start no election for 35 s. That would lengthen every failure of a leader that the detector misses, such as a failed transfer, from at most 7 s.
An isolated leader would also log requests for 20 s. A complete fix needs the long lease, and beside it the pool service's own election timer, pre-vote and refusal of writes, all scaled by the measured round trip.
That replaces the last resort of every election, for a fault beyond two failures. It was not built.

**Test.** The expected failure `three_late_voters_fail_calls`.
