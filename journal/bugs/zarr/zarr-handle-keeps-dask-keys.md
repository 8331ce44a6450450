# A Zarr handle kept its Dask keys after a write

**Found** by a model, in a test. After `old = from_zarr(z).persist()` and a write to `z`, `from_zarr(z) - old` was 0. A local Zarr directory gives the same result.

**Cause.** The handle's [token](zarr-url-dask-keys.md) was chosen only when the array is opened.

**Fix.** An assignment, an append and a resize give their handle a new token.

**Still external.** A write through another handle, or through a worker's copy of this one, changes no token. An array has no version that covers its chunks,
and one would make all its writers contend. Open the array again.

**Tried.** A token that changes at each pickling gave the right values on a memory store. But with Dask's `tokenize.ensure-deterministic`, every `from_zarr` raised `TokenizationError`.

**Tests.** `test_written_handle_gets_new_dask_keys`, and the expected failure `test_write_through_another_handle_changes_the_dask_keys`.
