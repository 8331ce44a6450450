# Zarr could not free space in a full pool

**Found** by a model as a tester, after [Zarr's operations became atomic](bug-zarr-multi-key-updates.md). Deletions and shrinks raised `NoSpaceError`.

**Cause.** They began with a write: a marker, the group's document, or the chunk at the new edge.

**Fix.** After `NoSpaceError`, a deletion omits the group's document, and then the marker. It writes the document afterwards, and
raises if consolidated metadata still lists the member. A shrink deletes whole chunks before it rewrites the edge, and a further
shrink takes over an unfinished cleanup's marker.

**Cost.** Without a marker, a deletion of more than one commit, about 3,500 keys, is not finished by the next creation. If it is
interrupted and not repeated, a new array at that path shows the remaining chunks
(`test_failed_deletion_without_space_leaves_no_elements`, expected to fail).

**Open.** A shrink needs space for its document (`zarr_truncation_refused_in_full_pool`), so it raises and changes nothing. Deleting
chunks first was rejected: a refusal, a conflict or a crash would leave fill values within the shape. A fix needs servers that admit
the replacement of a value above 512 bytes.

**Tests.** `test_zarr_transactions.py`, and the cases `zarr_deletion_refused_in_full_pool`,
`zarr_deletion_marker_refused_in_full_pool`, `zarr_shrink_frees_nothing_above_quota`.
