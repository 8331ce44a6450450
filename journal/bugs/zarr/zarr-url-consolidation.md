# A consolidation by URL erased concurrent attribute changes

**Found** by a model, in a test. Beside `zarr.consolidate_metadata(URL)`, 3 of 60 confirmed attributes of the group remained.

**Cause.** The wrapper recognized only store objects, and is not yet installed at a process's first call. So Zarr wrote the group's document unconditionally.

**Fix.** A write of consolidated metadata outside a transaction is replaced by a consolidation of the store object.

**Cost.** A consolidation by URL or mapper reads the members twice.

**Test.** `test_consolidation_keeps_a_concurrent_attribute`.
