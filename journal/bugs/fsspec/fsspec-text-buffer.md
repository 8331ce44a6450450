# An fsspec file in text mode returns stale bytes (external)

**Found** by a model, in a test. `readline` returned a line 4 s after its overwrite.

**Cause.** `io.TextIOWrapper` keeps its decoded buffer without a time limit, as for a local file.

**Open.** A current line takes one request per line, which was [tried and undone](fsspec-stale-line-loop.md) for binary files at 140 times the
processor time. The case `text_file_reads_stale_bytes` shows the same result with the built-in `open`.

**Tried and undone.** Reads called `seek(tell())` if the buffer was 0.1 s old. A model, in a test, found that `tell` omits the decoder's state at the end of
the file: appended big-endian UTF-16 was decoded wrongly, and ISO-2022 crashed Python 3.11. With `\r` line ends, `seek` raised after a rewrite.
`test_text_file_decodes_appended_lines` covers the first two.
