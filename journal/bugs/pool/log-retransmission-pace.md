# A backup caught up at one retransmission per 250 ms

**Found by** the simulator, with seeds 7002411 and 507000253. A model's review found the cause.

**Symptom.** Without a fault, a commit timed out, or was refused because a rank had not closed. That rank had timed out, which the simulator hid.

**Cause.** The leader sent at most 4 MiB of lost records, or one record with tiny thresholds, and then waited for its next probe timer.

**Fix.** If the limit cuts a retransmission, the leader probes at once, provided that the backup has advanced. Outside the fault phase, the simulator reports every rank's error.

**Tests.** `a_backup_gets_all_lost_records_after_one_probe_interval`, and both seeds.
