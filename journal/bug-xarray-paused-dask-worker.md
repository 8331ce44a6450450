# A paused Dask worker blocked other writers of its arrays

**Found** by a model, as a tester of [a fix](bug-xarray-failed-append.md). An attribute change took 20 s while a worker was stopped for 20 s.

**Cause.** A timer in the caller renewed the append's markers, whatever the tasks' progress. A task that changed the array's shape deadlocked,
which a test's timeout of 0 s hid.

**Fix.** A task renews the markers after its write, at most once per second and process. Attribute changes ignore these markers, because the final commit reloads the documents.

**Cost.** A concurrent resize or append fences a Dask append that is only slow, which then raises and adds no records. Two such appends that repeat at once can fence each other again.

**Tests.** `test_failed_dask_append_keeps_later_records`, now with the real timeout, `test_attribute_change_does_not_fence_a_dask_append`, `test_dask_append_renews_its_markers`.
