# A killed `checkpoint keep` showed a count that a delayed deletion ignored (open for read-only credentials)

**Found by** a model's review of the [retention fence](../../retention-fence.md), with a proxy that delays requests.

**Symptom.** `checkpoint keep 10` was killed while a job's deletion was delayed. `get_retention` returned 10 and step 1 was listed, and was then deleted.

**Cause.** `set_retention` stores the count in a group, and then raises the fence in the pool service. The count was visible between the two.

**Fix.** `get_retention` raises the fence to the epoch of the setting before it returns it, also for `None`. It thus costs one log entry and needs the pool service, if the run has a setting. It deletes nothing, so a deletion that its fence skips waits for the next beginning or commit.

**Still open.** A read-only credential cannot raise the fence, because that would let a reader disable retention. Its `get_retention` can still return the count too early. `set_retention` could raise the fence first, and put the count on the condition that the setting and the last beginning are unchanged. That would cover all readers, but needs a retry that frequent beginnings can starve. It was not built.

**Test.** `killed_keep_allows_delayed_deletion`.
