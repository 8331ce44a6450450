# An unfinished Zarr deletion removed the chunks of a restored array

**Found** by a model, in a test. After a killed deletion and a copy of the missing files, a writable `open_array` removed the chunks that had survived.

**Cause.** The marker outlived the restore, and each key was judged by its own epoch.

**Fix.** The keys of a node stay if its document, or that of an ancestor, is newer than the marker.

**Cost.** A deletion reads the epochs of the remaining documents twice.

An uploaded array then kept the deleted chunks (`zarr_uploaded_array_keeps_deleted_chunks`). A recursive `put` or `copy` of a node's directory skips no file,
so it now first removes the garbage below its target. That costs one read per copied directory.

**Limit of that fix.** An array that is written file by file, as on a mount, keeps the old chunks. A new empty array, and the restore of one that has lost only its
document, are the same write and need opposite results. Keeping the chunks loses no data.

**Limit of that fix.** A file copy of a store has no markers, so its garbage stays and a new array there reads it. Finishing the deletion first would make a copy delete its source.
Omitting the garbage would silently skip listed files, which a user may be salvaging. A copied marker would make garbage of all older files at the target.

**Tests.** `test_unfinished_deletion_keeps_restored_arrays`, `test_copied_array_omits_deleted_chunks`. Case: `zarr_open_deletes_restored_chunks`.

**Replaced** by the [atomic deletion](../../zarr-atomic-deletion.md), which has none of these filters and limits. Its tests include `test_array_written_as_files_omits_deleted_chunks`, `test_copy_of_unfinished_deletion_omits_deleted_chunks`.
