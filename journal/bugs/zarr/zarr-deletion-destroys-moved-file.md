# A deletion destroyed a file that was moved in after it

**Found by** a model's test with a delayed request.

**Symptom.** A reader saw a Zarr group deleted and a file still outside it. A delayed `mv` of that file into the group then succeeded, and the freeing destroyed it.

**Cause.** A file's move only read the list of detached trees.

**Fix.** It requires the records of the target's ancestors, one of which the deletion removes. A creation needs no such condition: no reader can have seen its file
elsewhere, so it can count as earlier than the deletion.

**Cost.** A move between directories has one lookup and one condition per ancestor. Conditions do not conflict with each other.

**Tests.** `rename_into_deleted_zarr_group`.
