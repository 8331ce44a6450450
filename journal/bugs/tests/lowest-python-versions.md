# The package accepted versions of its dependencies that do not work

**Found** by running the Python tests with the lowest versions in `pyproject.toml`: 47 of 507 failed.

**Cause.** Only the newest versions had been tested. xarray 2025.1 cannot write with zarr 3.1, and netCDF4 1.7.1 beside h5py 3.10 fails
every HDF5 export. Before 2026.2, xarray raises for an empty list of indexes in a lazy backend.

**Fix.** The bounds are xarray 2025.10.1, netCDF4 1.7.4 and h5py 3.14, and the backend converts an empty list to a slice.

**Test.** `scripts/test-python` repeats the connectors' tests with `lowest-versions.txt`.
