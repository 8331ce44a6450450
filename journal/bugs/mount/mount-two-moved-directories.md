# A rename failed after another host had moved both of its directories

**Found by** a model's test of [node ids](../../mount-node-ids.md).

**Symptom.** 10 of 10 renames of a moved directory over another moved one failed with `ESTALE`.

**Cause.** The kernel cannot move a cached directory during a rename between two parents, and repeats the call only once. The source used up that repetition.

**Fix.** If a thread in a rename has found its moved source again, and next finds another moved directory, that gets a new id. The kernel then has nothing to move.

**Cost and limit.** If that rename fails, a process whose working directory is the target loses its `getcwd`. An unidentified caller still gets `ESTALE`: from lookups alone, `ls -l` looks the same.

**Test.** `mount_rename_of_two_moved_directories`.
