# A test of power losses missed a situation on a busy host

Found by a run of all tests beside other builds.

**Symptom.** `power_losses_among_overlapping_batches_and_during_recovery_keep_acknowledged_writes` lost nothing, but none of its 128 power losses met unsynced batches in two segments.

**Cause.** The seed fixes the operations, but the scheduling of the target's threads decides which batches overlap.

**Fix.** After the same 16 seeds, the test continues with further ones until it has met each situation. Every seed is checked, and 200 more without that still fail it.
