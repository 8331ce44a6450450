# A read through `filecache::` undoes an open write (external)

**Found** by a model, in a test. A program opened a file in mode `wb`, wrote "new", read the same URL and closed the file. Nothing raised, and the store had "old".

**Cause.** fsspec stages the write in the cache's local copy. The read finds no metadata entry and downloads to that path, which the close uploads.

**External.** A local file behind `filecache::` has "old" too. No fix was tried. Mode `w` needs a private temporary file, and [an earlier change](fsspec-cached-append.md) of the local copies caused regressions. Write through the plain URL.

**Test.** `test_cached_read_undoes_an_open_write_as_on_a_local_file`.
