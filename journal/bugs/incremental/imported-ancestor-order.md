# An imported checkpoint's ancestor outranked newer checkpoints

**Found by** a model's test of copies between pools whose times differ.

**Symptom.** The job wrote every element of a variable that the imported checkpoint omits. The next partial write still failed, because its source "has been deleted".

**Cause.** The import kept the source's serial numbers, and of two sources of a variable the higher one wins.

**Fix.** An import renumbers an ancestor that is not older than itself to 0. Older ones stay, so a copy within a run still finds them, and all parts store the same record.

**Test.** The case `imported_ancestor_outranks_new_checkpoints`.
