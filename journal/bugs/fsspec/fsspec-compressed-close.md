# Closing a compressed file of `fsspec.open(...).open()` hides a failed write (open)

**Found** by a model, as a tester. Above a quota, `write` and `close` succeeded and the file was empty. Only the finalizer printed the error.
The tester saw the same with `zip://NAME::epochstore://`.

**Cause.** fsspec adds the compressor itself, whose `close` neither flushes nor closes the file.

**Open.** No fix was tried. `CompressedWriter` would apply if `OpenFile.open` were wrapped, but it lacks the compressor's other methods, and does not cover archives.
The case `fsspec_compressed_close_hides_failure` is expected to fail.
