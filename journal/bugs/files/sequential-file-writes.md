# Sequential writes left holes

**Found by.** A model, by reading, and in a test.

**Symptom.** Readers saw later sequential writes and zeros for earlier ones, also after a crash.

**Cause.** An attached handle did not order blocks that continue each other. Within a block, ranges that met exactly at a
chunk boundary became concurrent commits if another write lay between their calls.

**Fix.** Every handle orders such blocks, and adjacent ranges of a block share a commit.

**Cost.** Not measured again. [Earlier runs](../../file-consistency.md) of this order with 16 ranks gave 0.45 to 0.85 GiB/s instead
of 0.65 to 0.98.

**Tests.** `ranges_that_meet_at_a_chunk_boundary_share_a_commit`; `check_prefix_of_sequential_writes` in
`two_clients_see_consistent_files`; the cases `attached_rank_leaves_holes` and
`sequential_write_hole_at_chunk_boundary`.
