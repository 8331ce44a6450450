# Growth through Zarr's local store shows the chunks of an interrupted resize (external)

**Found** by review. A shrink at a URL stops after the commit of its shape. On a mount or in a download, a later `resize` then shows the truncated values
instead of the fill value. The chunks of a killed append are stored in the same way.

**Cause.** Zarr's local store ignores `.unfinished-resize`, and clears nothing when an array grows. Even without a fault, it shows the truncated values of a partial chunk.

**Why it is external.** The same calls with the same interruption give the same values in a local directory. There a killed shrink leaves the old shape with the chunks
that it has not deleted, and a killed append the new shape with those that it has written. The one difference is the shape between the interruption and the growth: at a URL it is
the smaller one, with intact data. A review first took that difference for a fault of the store.

**Options.** A field in the array's document that Zarr refuses would also refuse reads. Storing an append's chunks under other names needs one rename
per chunk, which exceeds a commit. Using the local store's order would give up atomic resizes. A resize at a URL clears the chunks.

**Tests.** `test_local_growth_after_an_interrupted_shrink_omits_outer_elements` is expected to fail. `test_local_directory_keeps_the_values_of_an_interrupted_shrink` is the comparison.
