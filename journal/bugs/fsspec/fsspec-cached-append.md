# Modes `a` and `r+` through an fsspec cache erased other writers' appends

**Found** by a model, in a test. `simplecache::` or `filecache::` read "A", another writer appended "B", and the cache appended "C". The file had "AC".

**Cause.** fsspec changes its stale local copy, and uploads all of it.

**Fix.** These caches refuse both modes before anything changes. The error names the plain URL.

**Rejected.** Bypassing the cache, [like `x`](fsspec-cached-exclusive-creation.md), and removing the local copy at the open and the close. A model, in a test, found three regressions:
concurrent reads raised `FileNotFoundError`, reads missed flushed appends, and the close deleted the staged data of an open `wb` file.

**Cost.** A single writer must also use the plain URL for these modes.

**Test.** `test_update_through_a_cache_is_refused`.
