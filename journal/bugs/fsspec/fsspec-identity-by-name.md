# Copies and caches of fsspec objects followed names

**Found** by a model in a test. After a snapshot's or a file's name had moved, a copied handle read the new one, a cached URL read
the old one, and `blockcache::` mixed two files.

**Cause.** Their identity was a name, without a version.

**Fix.** A file system keeps its snapshot's epoch and a file its inode number, and a copy that finds another fails. fsspec's cache of
wrapper instances drops one whose names have moved. `blockcache::` reads through the open file, and has one entry and
local file per version. A first fix set `check_files`, but a test found that fsspec then writes the new version into the local
file of the old one. Removing that file was rejected: other processes' metadata may still list its blocks.
Making wrappers uncachable was rejected: their temporary directories would not be reused.

**Cost.** Each open of a wrapped URL looks up the container and the snapshot. Old versions stay in the cache until it is cleared.

**Tests.** The cases `fsspec_copy_reads_other_version`, `fsspec_cache_outlives_snapshot`, `fsspec_block_cache_mixes_files`,
`fsspec_block_cache_keeps_replaced_suffix`, `fsspec_cached_file_reads_other_version`.

With `check_files=True`, the block cache looked its versioned key up as a path (`fsspec_checked_block_cache_misses_file`, found in a further
test). That check now uses the open version too.
