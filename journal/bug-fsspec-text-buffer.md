# An fsspec file in text mode returned stale bytes

**Found** by a model, as a tester. `readline` returned a line 4 s after its overwrite.

**Cause.** `io.TextIOWrapper` keeps its decoded buffer without a time limit, as for a local file.

**Fix.** `FileSystem.open` and `fsspec.open` return a subclass whose reads first seek to the current position if the buffer is 0.1 s old, which is
the limit of a [binary loop](bug-fsspec-stale-line-loop.md). The seek restores the decoder's state, and does not sync. Compressed and cached files keep their buffers.

**Cost.** Three Python calls per line, and a repeated read of up to 8 KiB each 0.1 s. A replaced file raises `ESTALE` then, and not only at the buffer's end.

**Tests.** `test_text_buffer_expires`. Case: `text_file_reads_stale_bytes`.
