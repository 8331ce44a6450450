# An unfinished Zarr deletion affected later arrays

**Found** by a model, as a tester. Each case kills a deletion after its first commit.

| case | cause | fix |
|---|---|---|
| `zarr_old_deletion_removes_moved_array` | A directory's move keeps its files' epochs, so they counted as garbage. | Keys below a directory entry that is newer than the marker stay. |
| `zarr_member_url_inherits_deleted_chunks` | A creation checked only the markers from its store's root down. | It also checks those above a URL. |
| `zarr_deletion_leaves_arrays_then_removes_them` | Arrays whose documents exceeded the first commit accepted writes. | Each change, and a writable `open_array`, first finishes the deletion. |

**Cost.** One more read per assignment, update and writable `open_array`, and one per commit of a deletion at a URL.

**Limit.** Until then, readers still see the arrays beyond the first 3,500 documents of such a group
(expected failure `zarr_killed_deletion_leaves_readable_arrays`).

**Tests.** `test_deletion_keeps_a_directory_that_was_moved_in_later`, `test_creation_finishes_a_deletion_above_its_url`,
`test_unfinished_deletion_removes_no_later_write`.
