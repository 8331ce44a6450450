# Zarr could not free space in a full pool

**Found** by a model in a test, after [Zarr's operations became atomic](zarr-multi-key-updates.md). Deletions and shrinks raised `NoSpaceError`.

**Cause.** They began with a write: a marker, the group's document, or the chunk at the new edge.

**Fix.** After `NoSpaceError`, a deletion omits the group's document, and then the marker. It writes the document afterwards, and
raises if consolidated metadata still lists the member. A shrink deletes whole chunks before it rewrites the edge, and a further
shrink takes over an unfinished cleanup's marker.

At first, any deletion could omit its marker. If one of several commits was interrupted, a new array showed the remaining chunks.
Now only a deletion of one commit omits it. Servers give a *bulk removal*, a commit that mostly punches keys, allowances of its own for
markers and documents. The coordinator classifies the commit, because the marker's group may have none of the keys. A refused shrink
is repeated with the deletion of 80 outer chunks, which makes it one.

**Rejected.** Deleting chunks first: a refusal, a conflict or a crash would leave fill values within the shape.

**Cost.** `Prepare` has another field. A container can add up to 272 KiB more to a full group. Once 32 markers in one group have not
ended the shortage, a large deletion raises `NoSpaceError` and changes nothing. So may a shrink by under 70 chunks, or one whose
document needs fragments on full disks. A deletion without a marker that is interrupted can leave a chunk that another writer stored during it.

Since the [atomic deletion](../../zarr-atomic-deletion.md), a member that consolidated metadata lists is not deleted without that document.

**Tests.** `test_zarr_transactions.py`, `the_puts_of_bulk_removals_have_their_own_bounded_allowances`, and the cases
`zarr_deletion_refused_in_full_pool`, `zarr_deletion_marker_refused_in_full_pool`, `zarr_deletion_interrupted_in_full_pool`,
`zarr_truncation_refused_in_full_pool` and `zarr_shrink_frees_nothing_above_quota`.
