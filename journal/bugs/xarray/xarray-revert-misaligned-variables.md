# A reverted xarray append misaligned a new variable

**Found** by a model, in a test. After a failed first append to an empty template and its repetition, one variable had an extra record.

**Cause.** The revert covered only resized arrays, not those that the append or another writer had created.

**Fix.** An append shrinks the arrays that it has created to length 0, and grows them with the others. The shapes now
[follow the values](xarray-failed-append.md), so an array that another writer adds meanwhile has the old length.
A model, in a test, found that a successful Dask append then misaligned that array. The append now lists the group before its commit, and raises
`ConditionFailedError` without adding records if a new array has another length along the dimension.

**Limit.** The listing is no condition of the commit. An array that is created after it has the length that its writer chose, as on any store.
The same calls in sequence give that result in a local directory: `test_variable_added_after_the_check_of_an_append_equals_sequential_local_calls`.

**Cost.** One more resize per created variable, and one listing per Dask append.

**Tests.** `test_reverted_append_shrinks_the_variable_that_it_created`, `test_failed_dask_append_stays_aligned_with_a_later_variable`,
`test_computed_dask_append_stays_aligned_with_a_later_variable`.
Case: `xarray_reverted_append_misaligns_variable`.
