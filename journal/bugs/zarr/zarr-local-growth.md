# Growth through Zarr's local store shows the chunks of an interrupted resize (open)

**Found** by review. A shrink at a URL stops after the commit of its shape. On a mount or in a download, a later `resize` then shows the truncated values
instead of the fill value. The chunks of a killed append are stored in the same way.

**Cause.** Zarr's local store ignores `.unfinished-resize`. This is not external: that store deletes chunks before it writes the shape, so there a killed shrink
leaves fill values inside the old shape instead.

**Open.** No fix was built. A field in the array's document that Zarr refuses would also refuse reads. Storing an append's chunks under other names needs one rename
per chunk, which exceeds a commit. A resize at a URL clears the chunks.

**Test.** `test_local_growth_after_an_interrupted_shrink_omits_outer_elements` is expected to fail.
