# Known damage was forgotten before its repair

**Found by.** A model, in a test.

**Symptom.** After a scrub, a read or compaction had found damage, a restart or a short partition left the pool
`healthy` with the damage unrepaired.

**Cause.** Only the leader knew of it, in memory, and its comparison with a holder tested only presence. A report about
an unreachable holder was dropped.

**Fix.** A holder stores its damaged fragments in the file `damage`, when its scrub or another server (`RecordDamage`)
finds them. `FindMissing` reports those and the ones that compaction has lost, and a loss in compaction triggers a
comparison. A leader keeps a report until its holder returns, and passes unchecked reports to its successor.

**Rejected.** Deleting the copy: a restart undoes a deletion, a read error may be transient, and the other blocks of a
corrupt fragment are still usable.

**Cost and limits.** One request and one `fdatasync`, shared by concurrent ones, per damaged fragment. A client's report
that no server has confirmed is still lost if its leader crashes; the next read or scrub repeats it.

**A replaced case.** In the first version of partition_drops_corruption_reports, the holder had index replicas of most
groups. Their reads waited until it was marked down, and then skipped it, so the case demanded the repair of fragments
that nobody had read. In three runs, the repaired count equalled that of the corrupt blocks read before then (2, 2 and 1).
The case now has one group, and a holder without a replica.

**Tests.** Cases restart_forgets_found_corruption, compaction_hides_lost_fragments and
partition_drops_corruption_reports. `recorded_damage_outlives_restarts_until_the_fragment_is_stored_again_or_deleted`,
`damage_that_a_holder_has_recorded_is_repaired_after_a_restart_of_all_servers`,
`a_deferred_report_is_due_once_its_holder_has_returned`.
