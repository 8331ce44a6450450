# The corruption alert named the wrong server

**Found by** a model, in a test of monitoring.

**Symptom.** The alert advised checking the disks of the group's leader.

**Cause.** The leader confirms a corrupt fragment, and it also exported the count.

**Fix.** `corrupt_fragments_total` is counted by the holder, when the leader has it record the damage. `status` still sums the leaders' counts.

**Rejected.** A `holder` label: its series would begin at 1, and `increase` would miss the first fragment.

**Cost.** A holder that fails between the leader's fetch and its request does not count that fragment.

**Tests.** The case `corruption_alert_names_other_server`.
