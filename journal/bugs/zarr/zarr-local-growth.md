# Growth through Zarr's local store shows the chunks of an interrupted resize

**Found** by review. A shrink at a URL stops after the commit of its shape. On a mount or in a download, a later `resize` then shows the truncated values
instead of the fill value. The chunks of a killed append are stored in the same way.

**Cause.** Zarr's local store ignores `unfinished-zarr-resize`, and clears nothing when an array grows. Even without a fault, it shows the truncated values of a partial chunk.

**It is not external.** It was taken for that, because a local directory shows old values after a killed shrink too. But the local store deletes the chunks first, and
writes the shape last. So it never has the small shape with whole outer chunks, and a comparison that interrupted it showed only a shrink that had not happened.
At a URL, readers see the shrink take effect, and the values return later.

**Fix.** Both ways to a local store refuse while the array has outer chunks, and name the remedy. The files crate refuses to replace `zarr.json` or `.zarray`,
or to open it for writing, beside the flag or the marker. And the flag cannot be opened, so a download and every tool that copies from a mount fail. It has a size of
one byte without data, because `tar` opens no empty file and a quota refuses data. A resize to the same shape at a URL now clears the chunks.
Other file names cost a comparison; a write of a document costs one more read.

**Rejected**, by reading.
- A field in the array's document that Zarr refuses would also refuse reads on a mount during every long append, and consolidated metadata bypasses it.
- Storing an append's chunks under other names needs one rename per chunk, which exceeds a commit, and Dask's workers update the partial chunks in place.
- The local store's order shows fill values to a mount's readers during an append, and gives up atomic resizes.
- Refusing the directory's listing would leave the array out of a backup, and stop `rm -r` and `du`.

**Limit.** An array that 0.5.0 left unfinished has no flag, so only its growth on a mount is refused. The changelog has the upgrade step.

**Open.** A copy that never opens the flag succeeds. `cp -r ARRAY/*` did while the flag's name began with a dot. A loop over the keys of the URL's store still does, because its
listing omits the flag; by reading, so does one over a `ZarrStore`, which has none. `list` and `list_prefix` could refuse while a marker exists below their prefix, with another method for Zarr's own calls.
`test_growth_of_copied_keys_omits_outer_elements` is expected to fail.

**Tests.** `zarr_local_growth_after_killed_resize`, and the tests after `shrink_without_clearing` in `test_zarr_deletion.py`.
