# No administrator could be created after the original servers were retired

**Found by** a model, in a test.

**Symptom.** `credential create --administrator --pool server-key.toml` failed after 30 s, because no listed server answered.

**Cause.** `pool extend` adds addresses only to the pool file that it uses. Only `pool recover` merged them into the key file's.

**Fix.** Both commands also use the addresses of `EPOCHSTORE_POOL` and of `pool.toml` beside the key file, if those name the same pool. The new pool file lists them all.

**Cost.** None.

**Test.** The case `administrator_replacement_after_retirement`.
