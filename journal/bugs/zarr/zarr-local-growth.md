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

**Arrays of 0.5.0** have the marker without the flag, and a model's test downloaded one whose growth showed 399 truncated values. The check of outer chunks below
now looks up the marker too, and `FileSystem.get` and `copy` refuse a document with its chunks beside either. A mount still copies such an array if it has only
boundary chunks, because refusing its document would refuse readers of stored data. The changelog has the upgrade step.

**Copies of keys** never opened the flag: a URL's listing omits it, and a `ZarrStore` has none. (`cp -r ARRAY/*` missed it too, while its name began with a dot.)
Now a store shows the keys as they will be after the clearing. It hides outer chunks from reads and listings, and encodes a boundary chunk again without its outer elements.
The request that looks up a chunk also looks up the markers of its ancestors, so a read has no further round trip unless one exists. A listing has one more per page.
Updates read the stored bytes, because they must keep a live append's values. So do partial reads of a shard, which would otherwise encode it once per inner chunk,
and the methods of a `zarr.Array` on a store without a wrapper.
A mapper has no codecs, so it refuses those chunks; Zarr 3 reads a mapper's arrays through the store.
Hiding had a fault of its own: a loop that deleted the listed keys left the hidden chunks, and a new array at that path showed them. So a store refuses a direct write or
deletion of the document beside a marker, as a mount does.

- Refusing `list` and `list_prefix` was rejected: recursion with `list_dir` and computed keys bypass it, and `nbytes_stored` would fail beside a live append.
- Refusing boundary chunks in the store was rejected: without another patch, a store cannot tell an asynchronous array's read from a copy's.

**Copies of chosen files** can exclude the flag, as `cp -r c zarr.json` does. So a chunk that lies wholly outside the shape cannot be opened for reading either: no reader of
that shape opens it, and a local shrink to a chunk boundary leaves none. For a name that can be a chunk key, the files crate looks up the flag in each ancestor that can be the array,
in one request that is concurrent with the open. It parses the document only beside a flag, and refuses nothing if that fails or the grid is not regular. Other names cost no request.
A mount takes the ancestors from its last lookups. `FileSystem.copy` reads such a chunk as the URL's store does, if the flag is among its sources.
A mount's reader that opened the array before a shrink gets `EINVAL` for the truncated chunks until they are deleted.

**Copies that overlap a resize.** A model's test downloaded the old chunks with the new document: after an append, the copy had four fill values that the array never had.
`FileSystem.get` and `copy` now read the versions of the arrays' documents before they list the chunks, and fail with `ESTALE` if one differs at the end. That costs a second listing,
and also refuses a copy during a change of attributes. Comparing only the shapes would miss a shrink and a growth, and comparing with an epoch would depend on the writers' clocks.

An append that began and was reverted within one call changed no document, so the call could copy its boundary values. At a URL, the commit that ends the clearing of boundary chunks
now puts the array's generation key with a value of its own, and the copy also compares that key. An assignment creates it empty, which refuses nothing.
Rewriting the document instead would conflict with changes of attributes, and comparing the chunks' versions would refuse a copy beside any assignment.

**Not covered.** Separate calls, or a copy from a mount, that exclude the flag still copy the outer elements of boundary chunks, and such a copy can overlap the commit of a shape.
That is external, because it opens each file as a reader does; copy from a snapshot.

**Tests.** `zarr_local_growth_after_killed_resize`, `upgraded_zarr_copy_shows_truncated_values`, `zarr_download_mixes_shapes`, `test_zarr_key_copies.py`, and the tests after `shrink_without_clearing` in `test_zarr_deletion.py`.
