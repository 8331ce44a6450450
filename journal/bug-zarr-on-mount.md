# Zarr on a mount loses concurrent writes to one chunk (open)

**Found** by a model, as a tester. Two processes wrote 200 elements of a chunk, and 104 were stored.

**Cause.** Zarr's `LocalStore` reads a chunk's file and replaces it unconditionally, as on any file system.

**Open.** The mount sees only a read and a later rename, which POSIX requires to succeed. The case `zarr_on_mount_loses_updates` is expected to fail.
