# A backup of crossing boxes could not be restored

Found by a model's test of backups.

**Symptom.** An array was backed up as rows, punched, and backed up as columns. The restore stalled other containers, or ran out of index memory. With every second column, the
second backup itself took 3.3 GB for 32 MiB.

**Cause.** The restore wrote N columns over N rows, which the index cuts into N^2 pieces. Where the difference had too many boxes, the server listed whole replaced rows, and the
backup looked up each of their crossings with the columns.

**Fix.** The server marks replaced boxes, and a backup stores them as punches without a lookup. A restore collects all boxes of a multidimensional chunk, lists what the new container
has there, and first punches the replaced part of each stored box that many others cross. It ignores the crossings in backups of version 1, which repeat the columns.

**Rejected.** Storing such a chunk whole does not help existing backups. Applying the newest backup first needs the boxes of all later ones in memory. Rebuilding boxes from a
bitmap gives N^2 for columns of unequal lengths. Punching without a lookup crosses the columns when a restore is repeated.

**Result.** The backup that 0.6.0 writes of 8192 x 8192 bytes with every second row and column restores in 2.5 s with 330 MB (dev profile, busy host). With 0.6.0 that failed.

**Cost.** One lookup per chunk with over eight changed boxes, and one chunk's changes in memory for each of four files. Backups have version 2, which 0.6.0 refuses.

**Tests.** Cases `restore_splits_crossing_boxes` and `crossing_delta_exhausts_backup_memory`, and the tests in `delta/overlaps.rs`.
