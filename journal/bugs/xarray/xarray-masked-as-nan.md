# Elements that xarray had masked were stored as NaN

**Found** as a known limit, and reproduced by a model in a test: a field that was read with xarray and put again lost its fill value.

**Cause.** xarray decodes missing elements to NaN, and records that only in `encoding`.

**Fix.** NaN counts as masked if `encoding` has a `_FillValue` or `missing_value` other than NaN, and the variable has a fill value. Masking every NaN
was rejected, because it would change computed ones. The cost is a scan of such arrays. Arithmetic drops `encoding`, so its NaN stay NaN.

A first version also masked for `_FillValue=NaN`, xarray's default, and so stored 0 for NaN with `fill_value=0`, as a test showed.

**Tests.** The cases `xarray_masked_stored_as_nan` and `xarray_nan_stored_as_fill_value`.
