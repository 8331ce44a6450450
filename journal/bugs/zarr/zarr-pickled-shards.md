# An unpickled sharded Zarr array of bytes refused writes

**Found** by a model, in a test. Dask's worker processes could not write a sharded array of `uint8`.

**Cause.** Unpickling gives the shard's `bytes` codec a byte order, which the stored document lacks. The handle then counted as that of a replaced array.

**Fix.** The comparison first rebuilds the metadata, which normalizes the codecs.

**Cost.** Two metadata objects per assignment.

**Test.** `test_unpickled_sharded_array_of_bytes_accepts_writes`.
