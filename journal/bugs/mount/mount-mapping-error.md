# Another process took a mapping's error

**Found by.** A model, in a test.

**Symptom.** A store to a shared mapping was discarded. An uninvolved process's `close` failed, and the storing process's
`fsync` and `close` succeeded.

**Cause.** The inode had one flag, which the first close or sync cleared.

**Fix.** Each descriptor that is open for reading and writing gets the flag, and keeps it. A write-back does not name the
mapping that was changed, so the mount cannot select fewer.

**Cost.** Every later `fsync` and `close` of those descriptors fails.

**Tests.** The case `mount_other_process_takes_mapping_error`.
