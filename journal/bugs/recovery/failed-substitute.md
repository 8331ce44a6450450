# A failure beside a failed substitute copied the index

**Found by** a model's review of the links, and reproduced on real servers.

**Symptom.** A backup crashed while its substitute was paused, and not yet marked down. The group served only after it had sent three images: 26 MB for an index of 8 MB.

**Cause.** The survivors linked their logs to a configuration whose witness never answered. A log is that of at most two configurations, so the next attempt could not link it again.

**Fix.** The comparison waits for the future witnesses too, so nothing is linked beside a silent one. It adds one message and its answer per witness, and no round trip.

**Still open.** The next attempt copies if a replica fails, or the map changes the replicas, between the comparison and the swap. That is one round trip, one disk write and the swap.
A marker that undoes a link was considered, and not built: it must restore the origins that the link cleared, and it helps only while the leader lives and has asked for no swap.

**Tests.** `a_failure_beside_a_failed_substitute_copies_no_index`, and the case `failed_substitute_copies_index`.
