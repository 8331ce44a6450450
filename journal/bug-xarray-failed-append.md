# A failed xarray append left records of fill values

**Found** by a model, as a tester. After a failed Dask task and a repetition of `to_zarr(append_dim=...)`, readers got `[7, 0, 8]`.

**Cause.** The shapes were committed before the values.

**Fix.** Values in memory use the markers of `Array.append`, and become visible with the shapes. After a failed Dask computation,
one commit reverts the shapes if no array's document has changed since. Dask does not stop running tasks, so that commit records the append's
epoch in the generation keys, and its tasks are refused.

**Cost.** A conflicting append sends its values again. Each Dask task makes one more read.

**Open.** Dask records remain after a kill, Ctrl-C, an outage, `compute=False` or another writer's later append. Deferring the shapes would need
a transaction across the workers' processes, and computing the values first would need their size in memory.

**Tests.** `test_failed_dataset_append_adds_all_records_or_none`, `test_failed_dask_append_is_reverted`,
`test_task_of_reverted_append_cannot_overwrite_later_records`. Cases: `xarray_failed_append_reads_fill_values`, and
`xarray_killed_append_reads_fill_values`, which is expected to fail.
