# `pool recover` knew only retired servers

**Found** by a model, as a tester.

**Symptom.** After the first hosts had been replaced, no server in `server-key.toml` could coordinate the recovery.

**Cause.** No other command reads that file's addresses, so nobody notices when they become obsolete.

**Fix.** The command also tries the servers of `EPOCHSTORE_POOL`, and of `pool.toml` beside the key file, if they name the same
pool. Every other command needs one of those to be current.

**Rejected.** Rewriting the key file in `pool extend`, which runs without it.

**Cost.** None.

**Tests.** The case `recover_after_original_hosts_retired`.
