# A job that aborts its restart and deletes all checkpoints cannot start with a partial write (open)

**Found by** a model, as a tester. It is a regression of the search for deleted ancestors, which stays because the earlier fault committed zeros.

**Cause.** The job keeps no history of an aborted attempt's base. After that base's deletion, it cannot tell that the step is the run's first.
Keeping the lowest step with `pending_base` should fix it; that was not tried.

**Test.** The expected failure `aborted_restart_refuses_first_step`.
