# A loop over a binary file returned overwritten lines

**Found by.** A model, by reading.

**Symptom.** `next` returned bytes that a write had replaced before that call.

**Cause.** The [fix of `readline`](bug-fsspec-stale-readline.md) kept the buffer of 0.1 s for loops.

**Fix.** The buffer is deleted, and each line comes from one read. `readlines()` is one read of the whole file.

**Rejected.** Validating the buffer, which also takes a request per line.

**Cost.** One request per line. Text mode and `io.BufferedReader` have Python's own buffer, as for a local file.

**Tests.** `test_readline_and_a_new_loop_see_confirmed_writes`.
