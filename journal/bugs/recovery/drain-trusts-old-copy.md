# A drain trusted corrupt copies on its destination

**Found by.** A model, in a test.

**Symptom.** A disk with corrupt second copies was added again, and the disk with the good ones was drained and removed.
`status` tolerated two failures, after which data was unreadable.

**Cause.** A drain skipped every fragment that a destination listed.

**Fix.** It reads and verifies such a copy, and otherwise replaces it.

**Rejected.** Trusting the file `damage`, which lists only what a scrub has reached.

**Cost and limits.** A resumed drain reads what it has copied before.

**Tests.** Case disk_drain_keeps_corrupt_duplicates.
