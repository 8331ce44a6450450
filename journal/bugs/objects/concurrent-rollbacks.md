# Rollbacks of a container and of arrays aborted each other

**Found by** a model in a test.

**Symptom.** Concurrent `roll_back` and `roll_back_arrays` calls took up to 13 s, and delayed other writes.

**Cause.** The rollback of a replaced array destroys its replacement, so it conflicts with that of the container. Both had one priority, and each had the other aborted.

**Fix.** A container's rollback has a higher priority.

**Rejected.** A tie-break by commit id, which changes with each abort.

**Cost.** Continual rollbacks of the container can delay one of an array.

**Tests.** `a_container_rollback_passes_a_concurrent_array_rollback_in_one_attempt`. The first case asserts a duration, so it is not kept.
