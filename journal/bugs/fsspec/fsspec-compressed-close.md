# Closing a compressed file of `fsspec.open(...).open()` hid a failed write

**Found** by a model, in a test. Above a quota, `write` and `close` succeeded and the file was empty. Only the finalizer printed the error.
The test saw the same with `zip://NAME::epochstore://`.

**Cause.** fsspec adds the compressor itself, whose `close` neither flushes nor closes the file.

**Fix.** A file recognizes a gzip, bzip2 or xz stream by its first write, and flushes at the write that has the stream's trailer. A false match costs one commit.
Wrapping `OpenFile.open` would cover every compressor, but patches fsspec further. Case: `fsspec_compressed_close_hides_failure`.
The first version took a position of 0 for the sign of the first write, and so missed streams in mode `a`, as a model's review found
(`test_close_of_an_appending_compressor_syncs_the_file`).

**Still external.** fsspec requires closing the `OpenFile`, or the archive's file system.
- A zstd frame has no mark at its end, and an LZ4 frame's is four zeros. Recognizing them needs a parser of every block, which was not tried.
- No fix exists for a zip member: the file receives the same calls as when more members follow, and fsspec writes the directory only when the archive is closed.
  A local archive is unreadable until then too. Case: `fsspec_zip_member_close_omits_directory`.

**Fixed difference.** In the pool, writes are queued beyond a seek, so a member's failure was hidden too. A file now flushes when a member's header is rewritten, which costs one commit per member.
A flush at each backward seek would also slow HDF5, and one only in write-only files would miss an archive in mode `a`. Case: `fsspec_zip_member_close_hides_failure`.
