# Concurrent restores failed each other

**Found** by reading the code.

**Symptom.** The process that had taken over failed with an error about the snapshot `unfinished-restore`.

**Cause.** All processes used that one name, and the fence does not cover snapshots.

**Fix.** The name ends with the process's fence token. A process deletes only its own snapshot and those with lower tokens, also when it finds that it is fenced.

**Cost.** Two listings of the snapshots.

**Test.** The case `concurrent_restores_share_no_snapshot`.
