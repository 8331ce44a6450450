# An unfinished Zarr deletion affected later arrays

**Found** by a model, in a test. Each case kills a deletion after its first commit.

| case | cause | fix |
|---|---|---|
| `zarr_old_deletion_removes_moved_array` | A directory's move keeps its files' epochs, so they counted as garbage. | Keys below a directory entry that is newer than the marker stay. |
| `zarr_member_url_inherits_deleted_chunks` | A creation checked only the markers from its store's root down. | It also checks those above a URL. |
| `zarr_deletion_leaves_arrays_then_removes_them` | Arrays whose documents exceeded the first commit accepted writes. | Each change, and a writable `open_array`, first finishes the deletion. |
| `zarr_killed_deletion_leaves_readable_arrays` | Readers ignored the markers, and opened those arrays. | A document that the deletion would remove reads as missing. |

**Cost.** One more read per assignment, update, writable `open_array` and read of a stored document, and one per commit of a deletion at a URL.

**Limit.** Listings, fsspec and a mount show the remaining keys as files until the deletion is finished.

**Replaced** by the [atomic deletion](../../zarr-atomic-deletion.md), which has none of these filters and limits.

**Tests.** `test_deletion_keeps_a_directory_that_was_moved_in_later`, `test_creation_finishes_a_deletion_above_its_url`,
`test_unfinished_deletion_removes_no_later_write`, `test_unfinished_deletion_hides_all_its_arrays`, `test_deletion_above_a_url_hides_only_its_own_arrays`.
