# A full disk failed because its provisional-use record could not be replaced

**Found by** a model, in a test of [an earlier fix](pool-files-on-foreign-disk.md), which caused it. Three disks with one free block each returned from the wrong
hosts. Their owners marked them as failed, and data was unreadable. No release had the bug.

**Cause.** The record took the last block, so it had no spare. Only its creation tolerated `ENOSPC`.

**Fix.** Without space for the spare, the record is overwritten in place, also to store a refusal. If a copy-on-write file system refuses that too, a record with
another server's address is deleted. `ENOSPC` from the deletion of an obsolete record is ignored. No test covers those two paths.

**Cost.** A torn overwrite or the deletion leaves the disk without a record, like one that was full from the start.

**Replaced.** An unverified disk is now [never written](../../directory-ownership.md), so the record is gone.

**Test.** The case `provisional_record_on_full_disk`.
