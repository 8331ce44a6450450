# Many truncations in one batch took quadratic time

**Found by** a model that read the [fix for equal punches](../objects/repeated-punches.md). It was reproduced on the index alone.

**Symptom.** One write with 150,000 truncations at different chunks of as many was not applied within 120 s.

**Cause.** Each `PunchChunks` scanned all later chunks, also those that the same write had already hidden.

**Fix.** A write records what it has hidden, and a further truncation visits only other chunks and those changed since. The resulting
index is the same, so old logs replay unchanged.

**Cost and limits.** A set of the changed chunks, for the duration of a write. Separate writes still scan once each.

**Tests.** `truncations_of_one_write_hide_only_the_earlier_extents`.
