# A start on full file systems hid a later restore

**Found by** a model, in a test.

**Symptom.** The servers started once on full file systems. After a later backup and restore, an open attempt committed without a
rank's flushed puts.

**Cause.** A failed write of the [run marker](flush-lost-in-restore.md) removed the previous marker, and was never repeated.

**Fix.** The write is repeated every second until it succeeds. A failure removes only a copied marker.

**Cost and limits.** One failed file creation per second on a full file system. If the file systems stay full from a start until the
backup, a restore is still undetected if it overwrites the files in place, or if that start followed another restore.

**Since 0.6.0** [no marker exists](../../restore.md).

**Tests.** The cases `missing_run_marker_hides_restore` and `full_disks_hide_restore`.
