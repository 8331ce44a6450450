# A read through `filecache::` undid an open write

**Found** by a model, in a test. A program opened a file in mode `wb`, wrote "new", read the same URL and closed the file. Nothing raised, and the store had "old".

**Cause.** fsspec stages the write in the cache's local copy. The read finds no metadata entry and downloads to that path, which the close uploads.

**Fix.** Mode `w` writes a private file in the cache's directory, which replaces the local copy after the upload. No local copy is removed, which had
[caused regressions](fsspec-cached-append.md). After a failed upload the private file stays until `clear_cache`.

**Found by a model's review of the fix.** fsspec ignores `autocommit` in `filecache::`, so a close uploaded the file inside a transaction, and an aborted transaction
had replaced it. The upload now waits for the commit. The private file's name first extended that of the local copy, which failed for long names with `same_names=True`.
The close of a pickled copy renamed that file, so the original's close failed. A pickled file's private file now stays until `clear_cache`.

**Tests.** `test_cached_read_keeps_an_open_write`, `test_cached_write_waits_for_its_transaction`, `test_cached_write_accepts_a_long_name`,
`test_cached_write_continues_after_the_close_of_a_pickled_copy`.
