# The replay of a format 4 log could drop an acknowledged write

**Found by** a model that read the code, and reproduced on the index alone.

**Symptom.** After 5,000 punches of absent keys, an array's deletion and one retention step, a logged write to another array got `StaleHandle`.

**Cause.** An old entry with over 4,096 such punches replayed without tombstones, so the logged step reached the deletion earlier than it had in 0.4.0.

**Fix.** The exception is gone: every old entry stores all its tombstones.

**Rejected.** Skipping the check of handles would apply writes that 0.4.0 refused. A count in place of the tombstones is wrong once their keys are written again.

**Cost.** A pool that 0.4.0 cannot start, because such tombstones exhaust its memory, needs that memory once in this release too.

**Tests.** `a_format_4_log_keeps_a_write_after_many_punches_of_absent_keys`.
