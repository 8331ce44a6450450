# Aggregation of a half-overwritten narrow array aborted servers

**Found by** a model in a test.

**Symptom.** After one of two `uint8` columns was overwritten, each leader grew to 760 MB, and exited under a memory limit.

**Cause.** A rewrite plan listed one slice per contiguous run, here per byte, and the read of each took about 180 bytes.

**Fix.** A plan has boxes, and generates its slices on demand. The rewrite reads 32,768 at a time. Inline bytes are gathered per part.

**Rejected.** A limit on a plan's runs: it would make small stripes and cut extents, and merges would need the same limit.

**Cost.** Up to 128 reads in sequence for such a plan.

**Tests.** The case `overwritten_column_aborts_servers`, and `a_rewrite_lists_the_bytes_of_a_long_column_in_order` for the order of slices.
