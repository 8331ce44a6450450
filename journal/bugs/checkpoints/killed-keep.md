# A killed `checkpoint keep` showed a count that a delayed deletion ignored

**Found by** a model's review of the [retention fence](../../retention-fence.md), with a proxy that delays requests.

**Symptom.** `checkpoint keep 10` was killed while a job's deletion was delayed. `get_retention` returned 10 and step 1 was listed, and was then deleted.

**Cause.** `set_retention` stores the count in a group, and then raises the fence in the pool service. The count was visible between the two.

**Fix.** `get_retention` raises the fence to the epoch of the setting before it returns it, also for `None`. It thus costs one log entry and needs the pool service, if the run has a setting. It deletes nothing, so a deletion that its fence skips waits for the next beginning or commit.

**Read-only credentials** could at first not raise the fence, because that seemed to let a reader disable retention. But a reader's leases already hold any checkpoint for 7 days at a
time. So it may now raise the fence, up to the highest epoch that a group can have issued: a malicious one postpones retention by 61 minutes per request.

**Rejected.** `set_retention` could raise the fence first, and put the count on the condition that the setting and the last beginning are unchanged. Frequent beginnings can starve that.

**Tests.** `killed_keep_allows_delayed_deletion`, `killed_keep_misleads_read_only_client` and `reader_cannot_raise_the_retention_fence_into_the_future`.
