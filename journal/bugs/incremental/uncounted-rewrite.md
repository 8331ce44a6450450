# Without a writer count, a rewritten incremental variable was refused

**Found** as a recorded limit, and reproduced by a model, in a test.

**Symptom.** A worker put every element of an incremental variable, and the second checkpoint failed with "may have elements of its base".

**Cause.** Such an attempt must write every element, and the array does not show which attempt wrote one.

**Fix.** A handle without a writer count logs the patterns of those puts. An attached one stores them with its flush record, and the commit measures their union.

**Rejected.** One fingerprint per variable proves only an exact tiling, and so refuses halos and repeated puts.

**Cost.** One more value per such flush. A handle forgets a log whose merged patterns exceed 16 MiB, about 700,000 scattered runs, and the commit is then refused as before.

**Tests.** `uncounted_rewrite_is_refused` and `test_attempt_without_a_writer_count_may_rewrite_but_not_continue_a_variable`.
