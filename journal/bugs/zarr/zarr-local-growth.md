# Growth through Zarr's local store shows the chunks of an interrupted resize (open)

**Found** by review. A shrink at a URL stops after the commit of its shape. On a mount or in a download, a later `resize` then shows the truncated values
instead of the fill value. The chunks of a killed append are stored in the same way.

**Cause.** Zarr's local store ignores `.unfinished-resize`, and clears nothing when an array grows. Even without a fault, it shows the truncated values of a partial chunk.

**It is not external.** It was taken for that, because a local directory shows old values after a killed shrink too. But the local store deletes the chunks first, and
writes the shape last. So it never has the small shape with whole outer chunks, and a comparison that interrupted it showed only a shrink that had not happened.
At a URL, readers see the shrink take effect, and the values return later.

**Open.** No fix was built. A field in the array's document that Zarr refuses would also refuse reads. Storing an append's chunks under other names needs one rename
per chunk, which exceeds a commit. Using the local store's order would give up atomic resizes. A resize at a URL clears the chunks.

**Test.** `test_local_growth_after_an_interrupted_shrink_omits_outer_elements` is expected to fail.
