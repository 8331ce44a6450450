# `array list` failed while an array was deleted

**Found by** a model, in a test.

**Symptom.** The command printed `not found` and no listing.

**Cause.** It listed the names, and then read each byte array's latest size, by when the array could be deleted.

**Fix.** It omits such an array.

**Rejected.** Reading the sizes at the listing's epoch. That comes from the directory's groups only, so it can precede acknowledged writes.

**Cost.** None.

**Tests.** The case `array_list_fails_during_deletion`.
