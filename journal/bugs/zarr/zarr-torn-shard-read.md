# A read of a Zarr shard mixed two versions

**Found** by a model in a test. While another process wrote other chunks, 50 of 223 reads returned another row's values.

**Cause.** Zarr reads a shard's index and its chunks by separate requests, each at the latest epoch.

**Fix.** Each request records the version that it saw: the epoch in a `ZarrStore`, the inode number at a URL. If they differ, the
read repeats with one request for the whole shard, which is its cost. Reading at the index's epoch was rejected, because
that epoch may be reclaimed. Repeating the range reads was rejected, because a busy writer would starve them.

**Tests.** `test_shard_read_sees_one_version`, and the case `zarr_torn_shard_read`.
