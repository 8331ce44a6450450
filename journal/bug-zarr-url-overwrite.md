# Zarr cannot overwrite some files at a URL (open)

**Found by** a tester, which is a model.

**Symptom.** `mode="w"` raises `NotADirectoryError` if the URL names a regular file, and `UnicodeDecodeError` if its directory has a file name that is not UTF-8.

**Cause.** By reading: `DirectoryStore` keeps its markers on the root directory, and its keys are decoded as UTF-8.

**Fix.** None has been tried.

**Tests.** `test_overwrite_replaces_regular_file` and `test_overwrite_removes_file_with_non_utf8_name`, which are expected to fail.
