# A restored incremental array outlives its checkpoints (open)

**Found** by a model, and reproduced by another, in a test.

**Symptom.** Step 1 has an incremental variable, and step 2 omits it. After a rollback to a snapshot between them, deleting
both checkpoints leaves the array `incremental/NAME`. The next checkpoint frees it.

**Likely cause.** A deletion removes only its checkpoint's arrays, with that attempt's fence token. Step 2 has raised the fence,
so `discard_arrays` takes the array for that of step 2, whose manifest does not name it. No fix was tried.

**Test.** Expected failure `rollback_leaks_incremental_arrays`.
