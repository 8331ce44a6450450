# A delayed import pinned its checkpoint again

**Found by** a model's test with a proxy that delays one request.

**Symptom.** One process of an import or a restore stalled, a repetition finished, and a user unpinned the checkpoint. The first process then pinned it.

**Cause.** The pin was a separate request after the promotion, which every part could send.

**Fix.** The log entry that completes the checkpoint also pins it, and a repetition of it does not. So retention cannot delete it in between either.
An import that release 0.6.0 left between its promotion and its pin stays unpinned.

**Tests.** `only_the_completing_promotion_pins`, and the case `delayed_import_restores_pin`.
