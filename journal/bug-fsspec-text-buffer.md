# An fsspec file in text mode returns stale bytes (open)

**Found** by a model, as a tester. `readline` returned a line 4 s after its overwrite.

**Cause.** `io.TextIOWrapper` keeps its decoded buffer without a time limit, as for a local file.

**Open.** A current line takes one request per line, which was [tried and undone](bug-fsspec-stale-line-loop.md) for binary files at 140 times the
processor time. The case `text_file_reads_stale_bytes` is expected to fail.
