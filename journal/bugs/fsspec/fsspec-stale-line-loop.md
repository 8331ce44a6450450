# A loop over a binary file returned overwritten lines

**Found by.** A model, by reading.

**Symptom.** `next` returned bytes that a write had replaced before that call.

**Cause.** The [fix of `readline`](fsspec-stale-readline.md) kept the buffer of 0.1 s for loops.

**Tried and undone.** One read per line took 140 times the processor time of text mode, which is the bug of the earlier case
`fsspec_binary_lines`. Validating the buffer also takes a request per line, so no fix passes that case. A loop over a local file reads ahead too.

**Test.** `test_running_loop_sees_an_overwrite` shows the same result with the built-in `open`.
