# Modes `a` and `r+` through an fsspec cache erased other writers' appends

**Found** by a model, as a tester. `simplecache::` or `filecache::` read "A", another writer appended "B", and the cache appended "C". The file had "AC".

**Cause.** fsspec changes its stale local copy, and uploads all of it.

**Fix.** These modes bypass the cache, [like `x`](bug-fsspec-cached-exclusive-creation.md). The open and the close remove the local copy.

**Cost.** The cache's transactions, `open_files` and `compression` refuse these modes. The open file has no local descriptor.

**Test.** `test_update_through_a_cache_keeps_other_appends`.
