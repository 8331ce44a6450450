# A checkpoint kept the data of the next attempt

Found by a model, in a test.

**Symptom.** What an attempt wrote during the previous background commit was never freed. With a quota for two
checkpoints, every later job got `NoSpace`.

**Cause.** A checkpoint is a snapshot of the whole container.

**Fix.** A beginning waits until its job's running commits have their candidates. A commit now takes the candidate
before it waits for `with` blocks, so a block may still span the next beginning.

**Rejected.** The snapshot must follow the manifest, and precede the next attempt's writes. Delaying those writes
instead makes ranks wait for a peer. Exempting objects from a snapshot changes what it, its leases and rollbacks to it
return. So an attempt that begins before the older one's commit starts is still kept by that checkpoint.

**Cost.** A beginning right after `start_commit` waits for the owner's flush and the manifest. After computation it does
not wait.

**Tests.** `checkpoint_lacks_the_attempt_that_begins_during_its_commit`. Cases `dead_attempt_in_checkpoint_fills_quota`
and `checkpoint_retains_next_attempt`.
