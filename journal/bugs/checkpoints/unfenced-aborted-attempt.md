# An aborted attempt wrote into its successor

Found by a model, in a test.

**Symptom.** Step 2 was aborted during the background commit of step 1. A remaining worker then put the run's first
incremental variable, and step 3 committed those values.

**Cause.** The running commit kept the fence below step 2. Step 3 later raised only the directory's fence, and assumed that
no array existed.

**Fix.** A rank acquires the arrays only while its own attempt is open. It raises the fence in all groups if an older attempt
ended unfenced. The first rank then deletes the arrays that exist, and stores a marker for the others.

**Rejected.** Waiting in the abort or the beginning blocks on a worker of step 1 that may be waiting for the same thread.
Deleting a foreign array by name races with the attempt's other ranks, so the deletion requires its object id. The first fix
refused such an array instead, so a worker that raced with the abort failed the successor's define.

**Cost.** Up to three more requests in a rank's first incremental define after a background commit; later ranks no longer
write. A restart inherits no array that its checkpoint's manifest lacks.

**Tests.** Case `aborted_attempt_writes_into_successor`; `test_array_that_precedes_the_acquisition_is_removed`.
