# `credential revoke FILE` succeeded in the wrong pool

**Found** by a model, in a test.

**Symptom.** With another pool in `EPOCHSTORE_POOL`, the command exited with 0 and the credential still worked.

**Cause.** It took only the id from the file, and revoking an unknown id succeeds.

**Fix.** It compares the file's pool id. A bare id cannot be checked, because valid credentials need not be listed. Found by reading:
an idle connection distributed a revocation by its old map, and now fetches the current one first.

**Test.** The case `revoke_in_wrong_pool`. The idle connection has none.
