# Datasets of one Zarr URL shared their Dask keys

**Found** by a model, in a test. After a rewrite, `open_zarr(URL) - old` was 0 for a persisted `old`.

**Cause.** xarray derives the keys from its argument, so the store's own token applied only to a store object.

**Fix.** A wrapper adds a random token to a URL or mapper. A model, in a test, found the same bug in `dask.array.from_zarr` and `Dataset.chunk`,
which derive their keys from the pickled array. Each array's `StorePath` now gets a random token when the array is opened.

**Limit.** Dask arrays of one open handle [share their keys](zarr-handle-keeps-dask-keys.md), as on any store.

**Cost.** Two datasets of one URL share no tasks, also at a snapshot. The wrapper is installed with the first store of a plain URL, and needs a supported version of Zarr.

**Tests.** `test_reopened_dataset_has_its_own_dask_keys`, `test_reopened_array_has_its_own_dask_keys`.
