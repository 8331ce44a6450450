# Writes before a failed one did not advance the modification time

**Found by** a model, in a test. A quota refused a write after 24 MiB, and the closed file had new contents and its old time.

**Cause.** `sync_writes` returned a write's failure before it updated the record.

**First fix.** After a refusal for lack of space, a sync updated the time and then returned the failure. After a timeout it could not,
because in an outage the update would double the call's timeout.

**Fix.** [The time precedes the write](../../file-write-times.md).

**Tests.** The cases `failed_write_keeps_modification_time` and `timed_out_write_keeps_modification_time`.
