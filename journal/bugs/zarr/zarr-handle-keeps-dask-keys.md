# A Zarr handle keeps its Dask keys after a write (external)

**Found** by a model, in a test. After `old = from_zarr(z).persist()` and a write to `z`, `from_zarr(z) - old` was 0. A local Zarr directory gives the same result.

**Cause.** The handle's [token](zarr-url-dask-keys.md) is chosen only when the array is opened.

**External.** No fix was tried. A new token at each tokenization would make Dask's tokens of one object nondeterministic. Open the array again.

**Test.** `test_written_handle_keeps_its_dask_keys_as_in_a_local_store`.
