# A pool that was stopped server by server needed the last three to start

**Found by** a model, as a tester of [the fix for old voters](bug-old-voters.md).

**Symptom.** Four of five servers with current disks did not serve. 0.4.0 did.

**Cause.** The first two were marked down, and nothing proved that the next two had no old disks.

**Fix.** A current voter records SIGTERM or SIGINT in its [run marker](bug-flush-lost-in-restore.md), and its next registration clears that.
A majority of voters with such a marker, none of them a copy, has forgotten nothing, so Raft's own rule applies.

**Rejected.** Not marking a stopped server down delays every failover of a rolling restart.

**Cost and limits.** Two syncs at a voter's stop. After a sequence of crashes the last three are still needed. A rollback of block devices
to images of cleanly stopped servers keeps the marker. Two such voters, with two that were down and without the fifth, were refused and now
serve their old state. Their disks equal those after a sequential stop bit for bit, so no rule can separate the two, and only the stop is within the failure model.

**Tests.** The case `sequential_stop_needs_last_server`. `old_voters_lose_container` and `nodes: old_state::` check the refusals that remain.
