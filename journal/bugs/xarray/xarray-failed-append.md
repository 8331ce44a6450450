# A failed xarray append left records of fill values

**Found** by a model, in a test. After a failed Dask task and a repetition of `to_zarr(append_dim=...)`, readers got `[7, 0, 8]`.

**Cause.** The shapes were committed before the values.

**Fix.** Values in memory use the markers of `Array.append`, and become visible with the shapes. With Dask values, the caller stores those
markers and renews them each second. The tasks write outside the shapes, each write on the condition that the array's generation key is unchanged,
and so is the final commit of the shapes. Fencing a marker removes that key, so no transaction spans the workers. The next change of a shape clears what
a killed append has left.

**Replaced.** The first fix reverted the shapes after a failed task. Records remained after a kill, Ctrl-C, an outage, another writer's append or
a refused variable without that dimension (`test_refused_static_variable_fails_a_dask_append`).

**Cost.** A conflicting append of values in memory sends them again. A Dask append makes one more commit and consolidation, and one commit per second.
Dask appends to one dataset no longer overlap: the second waits, and raises `ConditionFailedError` before it computes anything. So does one whose caller
is suspended for 3 s while another writer waits, but after its computation.

**Unchanged.** With `compute=False`, xarray promises to store the metadata at once, and programs then fill the records by region writes.

**Tests.** `test_failed_dataset_append_adds_all_records_or_none`, `test_dask_append_without_cleanup_adds_all_records_or_none`,
`test_fenced_dask_append_stores_nothing`, `test_task_of_reverted_append_cannot_overwrite_later_records`. Cases:
`xarray_failed_append_reads_fill_values`, `xarray_killed_append_reads_fill_values`.
