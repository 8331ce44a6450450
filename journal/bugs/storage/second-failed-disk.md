# A second server with a failed disk stopped all writes

**Found by** a model, in a test of [the fix for the first](failed-disk-fills-server.md).

**Symptom.** In a pool of eight that was 55% full, every checkpoint got `NoSpace`.

**Cause.** The bound on slow servers, which guards against verdicts that load causes, also refused a server that lacked space.

**Fix.** The report has the cause, and `MarkSlow` ignores the bound. It is a new entry, because logged `SetSpeed` entries must replay unchanged.

**Rejected.** A higher bound only moves the failure.

**Cost.** Such servers use up the bound for the others. A group with fewer than four unmarked members still writes to all.

**Tests.** The case `second_failed_disk_stops_writes`.
