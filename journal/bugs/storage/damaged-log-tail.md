# Damage to the end of a log rolled back acknowledged writes

**Found by.** A model, by reading; reproduced by a model in a test.

**Symptom.** After a power loss and one flipped bit in each replica, a read returned the previous value without an
error.

**Cause.** The watermark lagged by up to 0.5 s and was never synchronized, so recovery took the damaged batch for a torn
one. The Raft log had no watermark, and was cut at any damaged record.

**Fix.** Both logs synchronize the records, then write and synchronize a watermark, and only then acknowledge. Damage
below it drops the replica or the voter's log, which the others restore. If too few remain, the group or the pool
service does not serve.

**Rejected.** One `fdatasync` for both: a power loss could then leave the watermark ahead of a torn batch on all
replicas, and drop them all.

**Cost and limits.** A second write and `fdatasync` for each batch with index records and each Raft append, which
doubles their disk time. Fragments do not wait for it. Three voters with damaged logs now need `pool recover`.

**Tests.** Case damaged_log_tail_rolls_back_write.
`damage_to_the_last_acknowledged_batch_drops_the_replica_instead_of_shortening_it`,
`damage_to_an_acknowledged_record_yields_no_prefix_but_a_torn_append_does`.
