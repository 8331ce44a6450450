# A transfer panicked at the thread limit

**Found** by a model, in a test.

**Symptom.** With `RLIMIT_NPROC` or `pids.max` exhausted, an export raised `PanicException`.

**Cause.** Tokio's `spawn_blocking` panics if it cannot start a thread. Archives, a restore's deltas and a large commit's directories use it.

**Fix.** They share one function, which first starts an empty thread. If that fails, the call runs on the runtime's own thread. If only Tokio's start then fails, the result is an error.

**Cost.** One thread's start per 4 MiB of an archive.

**Test.** `thread_limit_panics_export`. At first it accepted any error, and ended at a permission error of its own directory. It now requires an export and an import.
