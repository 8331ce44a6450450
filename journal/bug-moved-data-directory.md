# A server writes to a data directory that was moved away

**Found** by a model that read the fix for replaced directories. Each running server's directory was copied and then moved. A write was
acknowledged, the copies got the configured paths, and a read after a restart returned the older bytes.

**Cause.** A configured path that does not exist passes the check of the directory's identity.

**Open.** No fix was tried. The case `moved_directory_loses_writes` is expected to fail.
