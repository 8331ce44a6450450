# Zarr could not overwrite some files at a URL

**Found by** a model, in a test.

**Symptom.** `mode="w"` raised `NotADirectoryError` if the URL named a regular file, and `UnicodeDecodeError` if its directory had a file name that is not UTF-8.

**Cause.** `DirectoryStore` deleted only the keys below a path, and decoded them as strict UTF-8.

**Fix.** `delete_dir` of the root also removes a file at the URL itself. Keys use `surrogateescape`. A first fix did so for every path, and
another test then lost a chunk through `del group["a/0"]`. So a member's creation over a regular file is still refused.

**Cost.** One more lookup per deletion of the root.

**Tests.** `test_overwrite_replaces_regular_file`, `test_member_does_not_replace_regular_file`,
`test_overwrite_removes_file_with_non_utf8_name`, and the case `zarr_deletion_removes_chunk_or_metadata`.
