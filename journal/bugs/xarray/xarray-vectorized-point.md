# One element of a pointwise xarray selection could not be read

**Found** by a model in a test: with Dask, the read raised `TypeError`.

**Cause.** The backend applied the selection to the lazy source, and xarray cannot index a vectorized result without dimensions again.

**Fix.** Dask applies further selections to the values of a vectorized one, at the cost of reading the other points of its chunk.

**Test.** The case `xarray_point_of_vectorized_selection_fails`.
