# One failed read converted a directory before the upgrade

**Found by** a model's test of upgrades with injected errors.

**Symptom.** The only server with the new release got one `EIO` for its superblock, and rewrote it at once, so the old release could no longer open it.

**Cause.** The wait for the upgrade took an unreadable superblock for an empty directory. Recovery then read it, and converted it.

**Fix.** Recovery itself refuses a superblock of an earlier format unless the wait has been passed. The server then reads the formats again and waits, or exits if that fails too.
This also covers a device that answers after the first read's timeout.

**Rejected.** Failing the start at the first error: a superblock that stays unreadable must reach the salvage.

**Test.** The case `read_error_converts_single_server`.
