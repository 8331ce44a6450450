# A read through `filecache::` undid an open write

**Found** by a model, in a test. A program opened a file in mode `wb`, wrote "new", read the same URL and closed the file. Nothing raised, and the store had "old".

**Cause.** fsspec stages the write in the cache's local copy. The read finds no metadata entry and downloads to that path, which the close uploads.

**Fix.** Mode `w` writes a private file in the cache's directory, which replaces the local copy after the upload. No local copy is removed, which had
[caused regressions](fsspec-cached-append.md). After a failed upload the private file stays until `clear_cache`.

**Test.** `test_cached_read_keeps_an_open_write`.
