# Compaction filled the spare segment

**Found by** a model in a test.

**Symptom.** With a `capacity`, and file systems that another process had filled, deletions timed out and groups were not served.

**Cause.** Such a target allocated no reserve for compaction, which began to copy segments that did not fit into the spare file.

**Fix.** Every target allocates the reserve. Compaction postpones a segment unless its live bytes fit and leave half of the spare file.

**Rejected.** Keeping all copies out of the spare file: a nearly empty segment could then never be freed.

**Cost.** Up to 32 MiB of free segments per target, within its capacity.

**Tests.** The case `compaction_consumes_spare_segment`.
