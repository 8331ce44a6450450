# Datasets of one Zarr URL shared their Dask keys

**Found** by a model, as a tester. After a rewrite, `open_zarr(URL) - old` was 0 for a persisted `old`.

**Cause.** xarray derives the keys from its argument, so the store's own token applied only to a store object.

**Fix.** A wrapper adds a random token to a URL or mapper.

**Cost.** Two datasets of one URL share no tasks, also at a snapshot. The wrapper is installed with the first store of a plain URL, and needs a supported version of Zarr.

**Test.** `test_reopened_dataset_has_its_own_dask_keys`.
