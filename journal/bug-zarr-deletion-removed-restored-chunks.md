# An unfinished Zarr deletion removed the chunks of a restored array

**Found** by a model, as a tester. After a killed deletion and a copy of the missing files, a writable `open_array` removed the chunks that had survived.

**Cause.** The marker outlived the restore, and each key was judged by its own epoch.

**Fix.** The keys of a node stay if its document, or that of an ancestor, is newer than the marker.

**Cost.** A deletion reads the epochs of the remaining documents twice. An array that is uploaded, or created on a mount, at the deleted path
is indistinguishable from a restored one, and keeps the old chunks, as on any file system (the expected failure
`zarr_uploaded_array_keeps_deleted_chunks`). The fix stays, because the earlier fault lost data.

**Tests.** `test_unfinished_deletion_keeps_restored_arrays`. Case: `zarr_open_deletes_restored_chunks`.
