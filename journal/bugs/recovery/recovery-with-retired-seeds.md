# `pool recover` knew only retired servers

**Found** by a model, in a test.

**Symptom.** After the first hosts had been replaced, no server in `server-key.toml` could coordinate the recovery.

**Cause.** No extension updated a pool file, and no other command reads the key file's addresses.

**Fix.** `pool extend` and `cluster extend` add their servers to the administrator's pool file. `pool recover` also tries the servers
of `EPOCHSTORE_POOL`, and of `pool.toml` beside the key file, if they name the same pool.

**Rejected.** Rewriting the key file in `pool extend`, which runs without it.

**Cost.** None.

**Tests.** The case `recover_after_original_hosts_retired`.
