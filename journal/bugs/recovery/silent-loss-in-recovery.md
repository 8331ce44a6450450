# `pool recover` lost changes silently

**Found** as a recorded risk, and reproduced by a model, in a test.

**Symptom.** The command exited with 0, and a container's data was deleted, a revoked credential worked, quotas were gone, or reads
returned values from before a failover.

**Cause.** It compared the surviving log only with the servers' maps. Only voters stored the catalog, and the copy from a running server
lacked the quotas.

**Fix.** Every server stores the catalog, and does so before `revoke` or `set-quota` returns. The recovery adopts the whole newest one.
It is refused if a stored catalog is newer than the log, or if an index replica has a later map version, an unknown container, or
records under an unrecorded configuration (`raft/loss_evidence.rs`). With `--accept-loss` it takes the newest map and catalog, skips
100,000 map versions and incarnations, and records for each group the configuration of its longest log.

**Rejected.** Reconstructing without consent: the longest log may be on a lost server, and a stored catalog can lack the last 3 s.

**Limit.** A change that left no trace on any remaining server cannot be detected, as in a pool of five with three
lost and two old disks. [Revocations](traceless-recovery.md) stay effective nevertheless.

**Tests.** `stored_catalog_of_another_server_stops_old_voters_and_survives_their_recovery`,
`lost_failover_needs_consent_and_is_then_taken_from_the_index_replicas`, and the cases `recover_undoes_catalog_changes`,
`recovery_drops_quota` and `recover_loses_writes_after_failover`.
