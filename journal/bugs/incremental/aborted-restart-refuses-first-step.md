# A job that aborted its restart and deleted all checkpoints could not start with a partial write

**Found by** a model, in a test. It was a regression of the [search for deleted ancestors](deleted-base-without-restart-base.md).

**Cause.** The job kept no history of an aborted attempt's base. After that base's deletion, it could not tell that the step is the run's first.

**Fix.** `pending_base` keeps the lowest step of the base's ancestors. A step at or below it needs no search.

**Cost.** None.

**Tests.** The case `aborted_restart_refuses_first_step`, and `test_first_step_needs_no_base_after_an_aborted_restart`.
