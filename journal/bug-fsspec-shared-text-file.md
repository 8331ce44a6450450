# Threads that shared an fsspec text file lost lines

**Found** by a model, as a tester. Four threads that looped over one file together got a fraction of its lines, without an error.

**Cause.** `io.TextIOWrapper` has no lock. Its refill releases the GIL, and another thread's refill replaced the decoded characters.

**Fix.** `FileSystem.open` and `fsspec.open` return a subclass whose reads hold the binary file's lock. Compressed and cached files keep fsspec's wrapper.

**Cost.** Three Python calls per line.

**Test.** `test_threads_read_each_text_line_once`.
