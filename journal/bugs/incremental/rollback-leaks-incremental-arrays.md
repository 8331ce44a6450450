# A restored incremental array outlives its checkpoints

**Found** by a model, and reproduced by another, in a test.

**Symptom.** Step 1 has an incremental variable, and step 2 omits it. After a rollback to a snapshot between them, deleting
both checkpoints leaves the array `incremental/NAME`. The next checkpoint frees it.

**Cause.** A deletion removes only its checkpoint's arrays, with that attempt's fence token. Step 2 has raised the fence,
so `discard_arrays` takes the array for that of step 2, whose manifest does not name it.

**Fix.** A deletion also removes the arrays that the latest remaining checkpoint does not own, with the token of the run's last attempt, unless an attempt is open. It lists the
arrays before the attempts, so a beginning that it misses finds them and raises the fence.

**Cost.** One listing per deletion, and three more reads in a run with incremental variables.

**Tests.** `rollback_leaks_incremental_arrays` and `test_deletion_frees_a_restored_array_but_not_that_of_an_attempt`.
