# An `O_PATH` descriptor could not be reopened after another host's rename

**Found by** a model's test of [node ids](../../mount-node-ids.md). It worked in 0.5.0.

**Symptom.** An open of `/proc/self/fd/N` failed with `ESTALE` if the descriptor was the file's first open after the rename.

**Cause.** The lookup gave a temporary id, which refuses every open. An `O_PATH` open sends no request that could retire it, and a repeated reopening looks up no name.

**Fix.** If a file has a temporary id, a lookup reads the caller's system call, and gives an `open` or `openat` with `O_PATH` the permanent id. The temporary one stays
for all other lookups, so a rename still reaches the pool. Opening the temporary id was rejected: a second inode has its own locks, pages and size.

**Cost and limit.** One read of `/proc` per lookup of such a file. An unidentified caller, and `openat2`, still get the temporary id.

**Tests.** `mount_path_descriptor_fails_after_rename`. `mount_openat2_descriptor_fails_after_rename` shows the limit.
