# Deletions of other arrays starved a long write

**Found by** a model, in a test.

**Symptom.** A write of 100,000 extents failed after 30 s while another client deleted an unrelated array every 0.2 s.

**Cause.** Every dropped tombstone makes all older handles stale. A retry validated its handles and only then stored its data again,
so a write that took longer than the history window was always stale.

**Fix.** A retry validates its handles at the pool time, between its stores and its commit.

**Rejected.** A condition on the name's entry: a staging array's entry changes twice per second, and a file's record as it grows.

**Cost.** A retry logs one `Close` in the name's group, and shares no commit with other writes.

**Tests.** The case `array_deletions_starve_write`.
