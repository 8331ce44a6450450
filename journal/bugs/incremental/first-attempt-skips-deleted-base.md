# A new job that repeated the oldest retained step committed zeros

**Found by** a model, in a test. Retention had left steps 3 and 4. A job that opened neither began step 3, and wrote part of an incremental variable.

**Cause.** No checkpoint had a lower step, which was taken for a new start of the run.

**Fix.** If the latest checkpoint records an ancestor with a lower step, the base is uncertain, and the commit refuses a partial write.
Checkpoints of 0.4.0 record no ancestors, and needed [another fix](upgraded-run-skips-deleted-base.md).

**Cost.** A run that starts again above its earlier first step must write its incremental variables completely once.

**Test.** The case `first_attempt_skips_deleted_base`.
