# An incremental variable restarted as zeros

Found by a model, in a test.

**Symptom.** A partly written incremental variable committed without its earlier values, after 16,384 other omitted
names, or when only a deleted overlapping checkpoint had it.

**Cause.** A name that the history lacked was taken for a new one, although the history could be incomplete.

**Fix.** A checkpoint stores a Bloom filter of the removed names, and the serial numbers of its open predecessors. A
match, or a predecessor that is neither complete nor listed as incomplete, requires every element to be written. Names
that format 4 has already removed stay unknown.

**Rejected.** One flag for removed names would refuse every new sparse variable. An exact set grows without bound.

**Cost.** Up to 1 MiB per commit in runs with that many names. After a deleted predecessor, the first checkpoint of
every new incremental variable in that lineage must be complete.

**Tests.** `only_the_oldest_variables_that_are_not_incremental_are_removed`. Cases `old_omitted_name_restarts_as_zeros`
and `overlapping_predecessor_deleted_restarts_zeros`.
