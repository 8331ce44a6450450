# File reads missed acknowledged writes

**Found by.** A model, by reading, and in a test.

**Symptom.** A read returned overwritten bytes, an old size, or the bytes of a removed file.

**Cause.** Lookups and sizes were reused for 1 s, which for an exported size began at the attachment.

**Fix.** A read of the latest state makes its own lookup, and uses bytes that were read ahead only if that names their
stripe. An earlier size is only a lower bound, which the record must confirm. The simulator no longer allows for any
staleness. A mapped page is still read without a request; recalling it would make writers wait for readers.

**Cost.** One round trip per read, which dominates small reads; a second if the read ends in a hole; a size query if it
passes the end. Snapshots are unaffected.
In one run on a loaded host, sequential reads of 4 KiB from Python took 430 µs in a development build, and 27 µs in 0.4.0.

**Tests.** `check_cached_size` and `check_read_ahead_expires` in `two_clients_see_consistent_files`, now without delays; the
cases `stale_read_after_acknowledgment`, `attached_handle_uses_old_size` and `read_after_own_removal`.
