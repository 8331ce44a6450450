# A server writes to a data directory that was moved away

**Found** by a model that read the fix for replaced directories. Each running server's directory was copied and then moved. A write was
acknowledged, the copies got the configured paths, and a read after a restart returned the older bytes.

**Cause.** A configured path that did not exist passed the check of the directory's identity.

**Fix.** The check after each `fdatasync` also fails if the path does not resolve, so the write is not acknowledged.

**Cost.** Renaming a running server's directory, or an ancestor in its configured path, fails that disk, also if no copy follows.

**Tests.** The case `moved_directory_loses_writes`.
