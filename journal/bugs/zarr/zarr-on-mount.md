# Zarr on a mount loses concurrent writes to one chunk (external)

**Found** by a model, in a test. Two processes wrote 200 elements of a chunk, and 104 were stored.

**Cause.** Zarr's `LocalStore` reads a chunk's file and replaces it unconditionally, as on any file system.

**No fix is possible in the mount.** It sees a read of the chunk's file, the write of a temporary file, and a rename over the chunk. A program that reads a chunk and then
assigns all its elements makes the same calls. Its rename must succeed and replace every byte, so the mount can neither refuse nor merge it.
Zarr takes no lock, and the writer need not import this package, so no wrapper applies.

The case `zarr_on_mount_loses_updates` shows the same loss on a mount and in a local directory, where two processes stored 131 of 200 elements.
