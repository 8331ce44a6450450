# Mode `x` through an fsspec cache replaced a file

**Found** by a model, in a test. `simplecache::` and `filecache::` overwrote an existing file.

**Cause.** fsspec creates only the local copy exclusively, and its upload overwrites.

**Fix.** That mode bypasses the cache. The cost is that a cache's transaction and `open_files`, which upload in bulk, refuse it.

**Tests.** `test_exclusive_creation_through_a_cache_replaces_nothing`, and the case `fsspec_cached_exclusive_create_overwrites`.
