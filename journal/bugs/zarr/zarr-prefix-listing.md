# A Zarr array's size included other arrays

**Found** by a model in a test. `nbytes_stored` of the array `t` included `time`, and `nchunks_initialized` raised.

**Cause.** Zarr passes an array's path, without a slash, as a prefix of keys.

**Fix.** Both list the array's directory, at no cost. `list_prefix` itself still matches any prefix, as Zarr specifies.

**Test.** The case `zarr_prefix_counts_other_array`.
