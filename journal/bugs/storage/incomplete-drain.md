# A disk was called removable while it had the only copies

**Found by.** A model, in a test.

**Symptom.** After read errors during a drain, or the failure of a destination after it, `status` said that the disk
could be removed. Without it and two servers, data was unreadable.

**Cause.** A drain made one pass, skipped what it could not read, and kept its result for good. The source's copies hid
the destination's loss from the leaders.

**Fix.** Unreadable fragments are read again and reported to their leaders, until they are stored or garbage. The drain
starts over when a destination loses fragments, and is incomplete while one is suspended.

**Rejected.** Hiding the source's copies from `FindMissing`: every drain would count as a failure, and be decoded over
the network.

**Cost and limits.** A drain does not end while it has a fragment that can be neither read nor rebuilt.

**Tests.** Cases drain_read_error_reported_removable and drained_disk_hides_destination_failure.
