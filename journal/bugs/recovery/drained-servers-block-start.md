# A start needed the drained servers

**Found by** a model's reading of the start's rules, and a test that stops a pool between `pool drain` and `pool exclude`.

**Symptom.** With 7 of 14 servers drained and gone, the other seven had all data and voters, but the pool waited and advised `--accept-loss`.

**Cause.** The survey of a cold start needed over half of the reachable servers, which include the draining ones.

**Fix.** Enough answers of the servers that are not draining also suffice, [if every voter answers](drained-start-omits-voter.md). Over half of them would be unsafe: draining servers raise the limit
of automatic exclusion, so 10 of the 20 others in a pool of 40 can be marked down, and with two old disks they are a majority with an outdated map.
The answers must therefore also outnumber that limit by three. All such servers suffice, since three voters have logged each later entry.

`wait` also ignores silent draining servers, since more of them can be gone than can be marked down. Misplaced stripes show whether one is still needed.

Omitting draining servers from that limit would change how old log entries replay. The logged set of unused servers lags `wait` by seconds, and does not bound outdated servers.

**Tests.** `a_start_without_draining_servers_needs_more_answers_than_servers_can_be_outdated`, and the case `drained_servers_block_start`.
