# Threads that shared an fsspec text file lost lines

**Found** by a model, in a test. Four threads that looped over one file together got a fraction of its lines, without an error.

**Cause.** `io.TextIOWrapper` has no lock. Its refill releases the GIL, and another thread's refill replaced the decoded characters.

**Fix.** `FileSystem.open` and `fsspec.open` return a subclass whose reads hold the binary file's lock. Compressed and cached files keep fsspec's wrapper.

**External** for those files, as a model showed with `cache_type`. They have no such lock, and no fix was tried.
A file of the built-in `open` lost a line in 4 of 10 trials. `test_threads_read_each_cached_text_line_once` forces one interleaving on both, and they lose the same lines.

**Cost.** Three Python calls per line.

**Test.** `test_threads_read_each_text_line_once`.
