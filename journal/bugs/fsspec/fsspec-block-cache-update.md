# `blockcache::` raised `AttributeError` for mode `r+b`

**Found** by a model. `open` raised `'File' object has no attribute 'blocksize'`.

**Cause.** fsspec takes every mode with `r` for a read, and attaches its cache to the writable file.

**Fix.** That mode bypasses the cache, like the other writing modes. The write makes a new version, which gets its own entry.

**Cost.** None.

**Test.** `test_update_bypasses_block_cache`.
