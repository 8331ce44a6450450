# Writes before a failed one do not advance the modification time (partly open)

**Found by** a model, as a tester. A quota refused a write after 24 MiB, and the closed file had new contents and its old time.

**Cause.** `sync_writes` returned a write's failure before it updated the record.

**Fix.** After a refusal for lack of space, a sync updates the time, once per handle, and then returns the failure.

**Open.** After other failures, such as a timeout, or if the pool also refuses that update, the time stays. In an outage the
update would fail too, and double the call's timeout.

**Cost.** One commit in a sync that fails.

**Tests.** The case `failed_write_keeps_modification_time`, and the expected failure `timed_out_write_keeps_modification_time`.
