# A start could prefer the pool service's old directory

**Found by** a model that read the code, and reproduced in a unit test.

**Symptom.** A map that arrived while the files moved to another disk could be stored only in the old directory. After a crash before the next store,
the start would choose that directory, with its older Raft log. The pool tolerates that as one old disk.

**Cause.** The log followed to the new directory before that had the newest map.

**Fix.** The move is repeated until the map is unchanged at its end.

**Rejected.** Holding the identity's lock during the move: a write on the hung disk can hold it until the move ends.

**Cost.** None without a concurrent map change.

**Tests.** `a_move_includes_the_map_that_arrives_meanwhile`.
