# A group with fewer than two logs stopped the pool for good

**Found by** a model, in a test.

**Symptom.** After three of a group's four index replicas were destroyed, no run could commit, even after `pool recover --accept-loss`. Every commit closes an epoch in all groups.

**Cause.** Adoption needed two logs, whatever the operator had accepted.

**Fix.** After an accepted loss, one log suffices. Without any, the group starts empty, and stores the id of the last container that existed at the
command. It refuses that and all lower ids with `DataUnreadable`, because an empty index would answer with zeros and missing keys.

**Rejected.**
- Taking a server that is down for lost. After a cold start, a leader can register before the four replicas, and would erase their index. So each
  replica must have answered the leader, or have been silent at the command, which requires `--lost` or an exclusion.
- Taking the last container from the catalog at the adoption. A container that is created just after the command would be refused for ever.
- Serving later writes of the old containers. Conditions, fences and partial overwrites depend on the lost state.

**An acceptance covered a later outage.** A model found that, in a test. An acceptance lasts until the group reports its log again: 2 s or more, and across
a stop of the pool. A start with unmounted disks then erased intact indexes, and 4 of 127 values of a later container read as absent. The acceptance now
records each server's incarnation, and a missing log counts only in a process that existed at the command.

**Tests.** `failover::` in the group's protocol tests, and the cases `last_index_replica_stops_pool`, `lost_index_stops_pool` and `earlier_acceptance_erases_index`.
