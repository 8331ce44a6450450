# A reverted xarray append misaligned a new variable

**Found** by a model, in a test. After a failed first append to an empty template and its repetition, one variable had an extra record.

**Cause.** The revert covered only resized arrays, not those that the append or another writer had created.

**Fix.** An append shrinks the arrays that it has created to length 0, and grows them with the others. The shapes now
[follow the values](xarray-failed-append.md), so an array that another writer adds meanwhile has the old length.
A model, in a test, found that a successful Dask append then misaligned that array. The append now lists the group before its commit, and raises
`ConditionFailedError` without adding records if a new array has another length along the dimension.

The listing alone missed an array that was created just before the commit. So the append stores the group's generation key before it lists, and its commit
requires that version. The creation of an array removes its parent's key, or requires that none exists. The group's document could not be that condition,
because a creation does not write it, and concurrent creations would contend for it.

**Limit.** An array that is created after the commit has the length that its writer chose, as on any store. So has one that is created at its own URL, whose store has no parent.

**Cost.** One more resize per created variable, one listing and one commit per append, and one lookup per created array.

**Tests.** `test_reverted_append_shrinks_the_variable_that_it_created`, `test_failed_dask_append_stays_aligned_with_a_later_variable`,
`test_computed_dask_append_stays_aligned_with_a_later_variable`, `test_variable_added_after_the_check_of_an_append_is_detected`.
Case: `xarray_reverted_append_misaligns_variable`.
