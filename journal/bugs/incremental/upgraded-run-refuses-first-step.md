# A run that 0.4.0 began could not repeat its first step

**Found** by a model, in a test, as a regression of [stored parents](deleted-base-after-restart.md). Defining an incremental
variable asked for a base, which the first step does not have.

**Cause.** The lowest step of such a run is unknown, so a deleted base could never be excluded.

**Fix.** If no lower step exists or is known to have existed, the definition succeeds, and the commit refuses a partial write.

**Cost.** That step must write every element of the run's incremental variables.

**Tests.** Case `upgraded_run_refuses_first_step`.
