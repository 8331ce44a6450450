# Snapshots returned older values after an accepted loss

**Found by** a model, in a test.

**Symptom.** After `pool recover --accept-loss`, a snapshot or checkpoint whose writes were given up returned a mix of its own and
older values. After a restore that had missed one server, some groups also stayed unserved.

**Cause.** A failover with all four logs did not compare them with the newest snapshot, and the command had cleared the reported
positions. The recovery also chose the missed server's configuration, whose single log no failover adopts.

**Fix.** The command marks the positions as forgotten. A failover that finds this mark compares the logs with the newest snapshot, so
the group refuses to serve until the operator deletes the snapshots above its last epoch. A configuration with one log ranks as
superseded if two of its other members hold only an earlier one.

**Rejected.** Comparing at every restart: a pool of 0.4.0 can have intact snapshots at
[epochs that some groups never logged](../limits/snapshots-stop-other-containers.md). Automatic deletion: a snapshot above a log's end may be
intact, or a newer disk may still return.

**Cost and limits.** One more manual step, which includes snapshots above that epoch that lost no write. Leases and commit candidates
are not compared, so clients must be restarted.

**Tests.** `an_accepted_loss_does_not_serve_a_snapshot_whose_writes_are_lost`, `the_single_log_of_a_server_that_a_restore_missed_is_not_chosen`,
and the cases `accepted_loss_keeps_damaged_snapshots` and `accepted_loss_after_incomplete_restore`.
