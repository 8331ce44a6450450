# A refused define had effects

Found by a model, in a test.

**Symptom.** A refused list bound an incremental name to its definition, also for later jobs. Python committed a
variable whose attributes were refused.

**Cause.** Arrays and variables were created before the remaining arguments were checked.

**Fix.** `define_with_attributes` checks all definitions, attributes and existing arrays before it creates any.

**Rejected.** Deleting arrays after a refusal races with other ranks' defines.

**Cost.** One more lookup per new incremental variable of a list.

**Tests.** Cases `refused_define_leaves_incremental_array` and `refused_define_leaves_variable`.
