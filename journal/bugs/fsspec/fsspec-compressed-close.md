# Closing a compressed file of `fsspec.open(...).open()` hides a failed write (external)

**Found** by a model, in a test. Above a quota, `write` and `close` succeeded and the file was empty. Only the finalizer printed the error.
The test saw the same with `zip://NAME::epochstore://`.

**Cause.** fsspec adds the compressor itself, whose `close` neither flushes nor closes the file.

**External.** fsspec requires closing the `OpenFile`, or the archive's file system. No fix was tried. `CompressedWriter` would apply if `OpenFile.open` were wrapped, but it lacks the compressor's other methods, and does not cover archives.

On a full local disk the gzip file is empty, and the exit status is 0. A local zip member's `close` does raise a failed write of the member, because it seeks, which flushes.
It hides the failure of the archive's directory, without which no member is readable. The case `fsspec_compressed_close_hides_failure` compares both formats.

**Fixed difference.** In the pool, writes are queued beyond a seek, so a member's failure was hidden too. A file now flushes when a member's header is rewritten, which costs one commit per member.
A flush at each backward seek would also slow HDF5, and one only in write-only files would miss an archive in mode `a`. Case: `fsspec_zip_member_close_hides_failure`.
