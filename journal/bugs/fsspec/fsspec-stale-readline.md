# A binary `readline` returned overwritten bytes

**Found** by a model that read the code.

**Cause.** It served lines from a buffer for up to 0.1 s.

**Fix.** Each call reads from the servers, at the cost of one request per line. A `for` loop still reads ahead, but starts with an
empty buffer. An unbuffered loop was rejected: it is one sequential read of the file, and would take a request per line too.

**Test.** `test_readline_and_a_new_loop_see_confirmed_writes`.

A further test found that the first iterator stayed exhausted after the end of the file (`fsspec_line_iterator_misses_appends`). It now resumes.
