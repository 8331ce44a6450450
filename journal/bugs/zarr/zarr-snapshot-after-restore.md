# A pickled Zarr store of a discarded snapshot read the backup's values

**Found by** a model, in a test's lead.

**Symptom.** A `ZarrStore` at a snapshot from after a backup was pickled. After the restore, a new process read older values from it.

**Cause.** The store keeps only the snapshot's epoch. Within the history window, a restored pool answers at that epoch with what it has.

**Fix.** Before its first read at a snapshot's epoch, each connection checks that the snapshot exists, or raises `EpochReclaimedError`.
Pickled checkpoints and Zarr URLs already failed. A read with an explicit `epoch=` names no snapshot, and gets the restored state.

**Cost.** One request per process and snapshot. A first read after the snapshot's deletion fails at once, not after the history window.

**Test.** The case `pickled_zarr_snapshot_reads_backup`.
