# `status` tolerated more failures than the pool did

**Found by** models, in tests of the operator's procedures.

**Symptom.** After `tolerates 2 more server failures`, two crashes made data unreadable or stopped writes: with an unverified old disk, a paused
draining server, or three rebuilt servers that were still `Down`.

**Cause.** The count subtracted only known losses. It also ignored that a failed server must be marked down before its groups serve.

**Fix.** `client/src/status/tolerance.rs` counts the unknown as lost. It subtracts each group's unverified holders and unchecked reports, and
silent draining servers. It is bounded by the remaining automatic exclusions and by the members above three, and is 0 while a server has an
older map. A voter whose connection has failed is listed only once it has answered from its own log, because its disk may be empty.

**Rejected.** `degraded` during a verification: every failover would then look like a loss. `status` has a `verification` line instead.

**Cost.** The count is too low after a restart or failover, until the verification ends.

**Tests.** The cases `status_tolerates_before_verification`, `hung_draining_server_not_counted` and `status_ignores_paused_exclusion`;
`unknown_state_lowers_the_tolerated_failure_counts`; and the seeded cases `status_tolerance_after_faults_*`, which kill as many servers as
`status` tolerates after random faults and commands.
