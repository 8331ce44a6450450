# Limits refused calls that were within them

**Found by** a model, in a test.

| symptom | cause | fix | cases |
|---|---|---|---|
| Small writes starved one of 30 MiB in an almost empty quota. | A commit above the group's share needed a moment without unreported bytes. | A commit of any size waits only once the share is used. | `quota_write_starved_by_peer` |
| `roll_back_arrays` got `NoSpace` at the index limit or above a quota. | It put every array's record again, which counts as new data. | An unchanged record gets only a condition. | `rollback_refused_at_index_limit`, `rollback_refused_above_quota` |

**Cost.** A group can exceed its share by one write, as documented.

**Left open.** Restoring deleted or replaced arrays still puts their records, so a limit can refuse it. A container's rollback puts none.
