# A server exited at every start after damage to its small files

**Found by** a model's test with random damage.

**Cause.** Without its superblock, `owner` and `pool/identity`, the directory counted as one of disk format 4. After a rebuild no index needed its fragments, and those of narrow stripes had other homes, so nothing proved its owner.

**Fix.** A directory of format 4 has no file `owner`. One with a damaged file is adopted once all groups answer and no other server lacks any of its sampled fragments.

**Rejected.** An owner in each segment header, which would not help the stored segments.

**Limits.** If the file was deleted, the server still needs `--adopt` or an empty directory. A rebuilt server's disk that is both damaged and attached to another host is adopted there.

**Test.** `damaged_owner_files_prevent_start`.
