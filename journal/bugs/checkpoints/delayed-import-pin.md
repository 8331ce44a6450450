# A delayed import pinned its checkpoint again

**Found by** a model's test with a proxy that delays one request.

**Symptom.** One process of an import or a restore stalled, a repetition finished, and a user unpinned the checkpoint. The first process then pinned it.

**Cause.** The pin was a separate request after the promotion, which every part could send.

**Fix.** The log entry that completes the checkpoint also pins it, and a repetition of it does not. So retention cannot delete it in between either.

**After an upgrade,** an import that release 0.6.0 had left between its promotion and its pin stayed unpinned, and in a model's test retention deleted it. An import's record now has
one more byte. The repetition pins if an unfinished record lacks it, as that release did. The same test found that a copy which that release had begun kept its source
for 7 days, because the lease's name has changed. A complete copy now releases both names, which costs one request.

**Tests.** `only_the_completing_promotion_pins`, and the cases `delayed_import_restores_pin` and `upgraded_import_loses_pin`. Only a script with both releases has shown the lease.
