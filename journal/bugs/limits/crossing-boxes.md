# Crossing boxes took quadratic memory

**Found by** a model, in a test.

**Symptom.** One write of 2,048 rows and 2,048 columns aborted its replicas. A read-only diff of rows against columns aborted each leader in turn.

**Cause.** Admission counted only the stored pieces that a write cuts, not its own boxes or the remainders of its earlier cuts. The diff
built the disjoint difference of a whole chunk.

**Fix.** The leader performs the cuts on a model of the chunk, and stops at the memory bound. A diff that would need far more boxes than
the chunk has pieces returns overlapping boxes, which cover exactly the same bytes.

**Rejected.** Counting overlapping pairs misses the cubic case of planes. Paging the disjoint diff would send 16 million boxes.

**Cost.** A leader cuts a write of several multidimensional boxes per chunk twice. Overlaps among different commits in flight are still unseen.

**Tests.** The cases `crossing_boxes_abort_replicas` and `read_only_diff_aborts_servers`.
