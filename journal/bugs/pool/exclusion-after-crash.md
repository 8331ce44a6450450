# `pool exclude` ignored a server that had just failed

**Found by** the seeded cases `status_tolerance_after_faults_*`, in 3 of 150 seeds.

**Symptom.** An exclusion directly after another server's crash or pause was accepted as the third loss, and data was unreadable.

**Cause.** Leaders count only servers that the map marks. If the failed one led no group, all groups still reported full redundancy.

**Fix.** The check also counts the holders that do not answer its own request, or have not reported a failed device.

**Rejected.** Waiting for the map, because a pause of automatic exclusion leaves it unchanged.

**Cost.** A holder that takes over 2 s to answer can make the exclusion of running servers be refused.

**Tests.** The case `exclusion_ignores_unmarked_failure`, and `earlier_exclusions_count_while_a_group_does_not_report`.
