# Writes before a failed one do not advance the modification time (open)

**Found by** a model, as a tester. A quota refused a write after 24 MiB, and the closed file had new contents and its old time.

**Cause.** `sync_writes` returns a write's failure before it updates the record.

**Considered, and not built.** Updating the record first would fix this trigger. In an outage it fails too, and doubles the call's timeout.

**Test.** The expected failure `failed_write_keeps_modification_time`.
