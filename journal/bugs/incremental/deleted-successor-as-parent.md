# A deleted successor was recorded as a checkpoint's parent

**Found by** a model, in a test of the search for deleted ancestors. Steps 2 and 3 committed in reverse order, and step 3 was deleted.
A later job could not go back to step 2 without naming it.

**Cause.** Step 2 stores step 3 as its parent, and a history that was loaded from it kept the newer of the two.

**Fix.** A loaded history has its base as the parent.

**Test.** The case `deleted_successor_refuses_existing_base`.
