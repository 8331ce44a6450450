# The membership of a discarded history blocked the pool's start

**Found by** a model, in a test.

**Symptom.** Four restored voters did not start beside a fifth that had missed the restore, if voters had been replaced after the backup.

**Cause.** They took the membership of the longest log, which was the discarded one, and then looked for voters that no longer existed.

**Fix.** A restarted voter compares its history with every voter that answers, and treats those with another as silent.

**Rejected.** Ignoring only the membership: the discarded log's length and vote would still count.

**Cost.** Such a start takes the 5 s for silent voters.

**Tests.** The case `unrestored_voter_membership_blocks_cold_start`.
