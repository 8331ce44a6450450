# Different datasets shared their Dask tasks

**Found** by a model in a test. Two groups of a checkpoint, a run's coordinates before and after a commit, and a rewritten Zarr
dataset each showed the other's values.

**Cause.** xarray derives task names from the arguments of `open_dataset`. Only a run's data variables had unique names.

**Fix.** All variables and coordinates of the backend have unique names, and a `ZarrStore` at the latest state has a new token each
time. A token from the epoch was rejected, because lazy reads are not at that epoch. The cost is that two opens share no tasks.

**Tests.** The cases `xarray_groups_share_dask_keys`, `xarray_run_coordinates_share_dask_keys`, `zarr_reopened_dataset_shares_dask_keys`.
