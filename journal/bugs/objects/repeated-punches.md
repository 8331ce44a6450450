# Repeated punches of one dkey stopped the pool

**Found by** a model in a test.

**Symptom.** A batch of 30,000 `punch_dkey` calls on a dkey of 30,000 values stalled all its replicas for minutes.

**Cause.** Each punch scanned its scope.

**Fix.** Of the equal punches of one write, only the first and the last are applied. They share an epoch, so reads and the replay of old logs give the same results.

**Rejected.** Skipping a punch unless a put precedes it, which leaves alternating puts and punches quadratic.

**Cost.** A map of the write's punches. Separate writes still scan once each.

**Tests.** `repeated_punches_of_one_write_keep_only_the_puts_after_the_last`. The first case asserts a duration, so it is not kept.
