# A long line of an fsspec file mixed two writes

**Found** by a model, in a test. A binary `readline` of 8,000 bytes returned parts of two writes.

**Cause.** A line that crossed the buffer's end was joined from several reads.

**Fix.** An incomplete line is read again from its start, with four times its length. That at most transfers its prefixes again.

**Tests.** `test_long_line_has_one_version`, and the case `fsspec_readline_is_torn`.
