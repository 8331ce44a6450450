# Zarr could not overwrite some files at a URL

**Found by** a tester, which is a model.

**Symptom.** `mode="w"` raised `NotADirectoryError` if the URL named a regular file, and `UnicodeDecodeError` if its directory had a file name that is not UTF-8.

**Cause.** `DirectoryStore` deleted only the keys below a path, and decoded them as strict UTF-8.

**Fix.** `delete_dir` also removes a file at the path itself. Keys use `surrogateescape`.

**Cost.** One more lookup per deletion.

**Tests.** `test_overwrite_replaces_regular_file`, `test_only_an_overwrite_replaces_regular_file_of_member` and
`test_overwrite_removes_file_with_non_utf8_name`.
