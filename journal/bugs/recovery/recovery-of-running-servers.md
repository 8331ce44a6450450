# `pool recover` on running servers lost failovers

**Found by** a model's test of the recovery without a restart.

**Symptom.** Two voters lagged while groups recorded their failovers, and the other three were lost. The command succeeded. A paused server then
led from its superseded log, and 10 of 190 reads returned overwritten values. Other groups waited for ever, and `--accept-loss` discarded their indexes.

**Cause.** One registered server disabled the search for unrecorded failovers and newer stored catalogs, because servers reported only the replicas of their start.

**Fix.** Running servers report each group's highest configuration that they know to be recorded. It was committed, so the survivor appends it to its log
(`AdoptConfigurations`), and nothing is lost. Only a serving leader sends records, so a backup now takes a record as proof that its configuration is recorded.
Every replica that has acknowledged a write therefore knows it, even if the leader is lost. The replicas and stored catalogs of restarted servers are always examined.

**Rejected.** Comparing the log positions of running replicas, and refusing. A linked replica of an unfinished failover looks like one that has served, and a
refusal costs a restart of all servers and an accepted loss where nothing is lost.

**Related.** A [working quorum of voters](quorum-lacks-failover.md) can lack a failover too.

**Tests.** Cases `recover_reverts_writes_of_running_servers` and `recover_misses_failover_of_running_servers`.
