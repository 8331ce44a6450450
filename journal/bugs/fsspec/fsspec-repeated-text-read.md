# A repeated read of a text file skipped characters

**Found** by a model's test with an outage at each request. After `UnavailableError`, the line `1000819.5` was returned as `00819.5`.

**Cause.** `io.TextIOWrapper` discards the characters that a call has collected if a refill raises.

**Fix.** The file saves its position every 16,384 characters, and keeps the results since. After a failure it seeks there, and reads them again.
If they differ, or if the encoding is not UTF-8, ASCII or Latin-1, reads raise `InvalidArgumentError` until a `seek`, because `tell`
[can omit a decoder's state](fsspec-text-buffer.md). A read of a detached file, which raised `AttributeError`, now raises `ValueError`.

**Same mistake.** A model's review of the fix found that a repeated `readlines` skipped the lines that the failed call had collected, in binary files too.
It now counts as one read (`test_readlines_can_be_repeated_after_a_failure`). `list(file)` is a loop of the program, so its lines are lost with the exception.

**Rejected**, by reading. Refusing all reads after a failure leaves a loop over lines no position to seek to. Reporting the end of the file to the wrapper
makes it decode a partial character.

**Limit.** A cached or compressed text file has the plain wrapper, and still skips characters, as a local file does after `EIO`. No fix was tried
(`test_cached_text_read_can_be_repeated_after_a_failure`).

**Tests.** `test_text_read_can_be_repeated_after_any_failure`, `test_text_read_is_refused_if_its_position_is_lost`, `test_read_of_a_detached_text_file_is_refused`.
Case: `text_read_retry_drops_characters`.
