# Readers got a queued write's failure

**Found by** a model's check of recorded reads in a full pool.

**Symptom.** A read-only descriptor got `ENOSPC`, or a short count in the middle of the file.

**Cause.** A read waits for overlapping queued writes, and returned the result of that wait.

**Fix.** The wait has no result. A descriptor checks only its own queue, and a cached read that has waited for a lost write repeats with an empty cache.
A change of the mode and a truncation had the same mistake.

**Tests.** `write_back_reader_gets_writer_failure`.
