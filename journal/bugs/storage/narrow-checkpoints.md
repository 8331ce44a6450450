# Retained checkpoints stayed narrow, or stayed out of the archive

**Found by** models, in tests.

**Symptom.** A checkpoint from an outage kept 3 bytes per byte, or three times the index. Doubling a small pool that was full of checkpoints
gave no writable space, because new stripes need the full servers too.

**Cause.** Archived stripes were never rewritten. Aggregation combined the others into stripes that cannot be archived, or left them narrow within its
budget, and the search for archivable values never returned to them.

**Fix.** A large narrow stripe of one value is widened alone, whatever the budget. Archived stripes follow while their own excess is above 5%.
The search restarts when the rewrites end. Only planning changed, so logs replay as before.

**Rejected.** Moving sections back to the table would multiply their index memory by 40.

**Cost.** An extension of a pool of under 18 servers copies its checkpoints, and so does a return after a rebuild. Widened stripes have smaller fragments.

**Tests.** `narrow_values_are_widened_and_archived_after_the_width_grows`, and the cases `archived_checkpoint_stays_narrow`,
`widened_checkpoint_stays_unarchived` and `extension_gives_full_pool_no_space`.

**Not fixed:** `outage_rebuild_fills_small_pool`. Data that fills five servers to 63% at 3+2 needs 95% of four at 2+2. Postponing the rebuild gives up
a parity, and only delays `NoSpace` until new checkpoints have replaced the old ones. The sizing rule now has that term.
