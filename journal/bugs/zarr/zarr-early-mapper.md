# A mapper that preceded the import of Zarr lost appends

**Found** by a model, in a test. An append through such a mapper erased another process's, and a refused xarray append left variables of different lengths.

**Cause.** The wrappers were installed at the first read, after Zarr had opened its plain store.

**Fix.** They are installed when the attribute `async_impl` of fsspec's asynchronous wrapper is read, which happens while Zarr builds the store.

**Cost.** Such a mapper of `simplecache::` now refuses Zarr's writes, as documented.

**Tests.** `test_mapper_that_precedes_zarr_keeps_another_append`, `test_mapper_that_precedes_zarr_appends_a_dataset_atomically`.
