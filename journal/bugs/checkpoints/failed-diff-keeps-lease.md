# A failed `checkpoint diff` kept its lease

**Found** by a model, in a test. If the second checkpoint was missing, 7 to 15 of 20 commands left a lease of the first for 10 minutes.

**Cause.** The command returned without closing the first reader, and the process ended before the release in the background.

**Fix.** It closes the reader.

**Test.** `failed_diff_keeps_lease`.
