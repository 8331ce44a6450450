# An open succeeded for a checkpoint that retention had just deleted

**Found by** a model's check of a recorded history.

**Symptom.** The reader's values were right, but the checkpoint was not listed, and a pin or a second open failed.

**Cause.** A lease required only a readable epoch, which a deleted checkpoint has for the history window.

**Fix.** The lease of an open names its checkpoint, and the log entry that grants it requires that to exist. Otherwise the open chooses again.
A second listing after the lease would also work, but costs a round trip and a copy of all snapshots.

**Tests.** `open_gets_no_lease_of_a_deleted_checkpoint`, and the case `open_races_with_retention`.
