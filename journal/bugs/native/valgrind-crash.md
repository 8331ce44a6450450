# Every program crashed under Valgrind

**Found by** a model that examined [another crash](rank-crash-after-refused-commit.md).

**Symptom.** `epochstore_open_run` got SIGSEGV under Valgrind 3.19, with any tool.

**Cause.** For the monotonic clock, the crate `rustix` asked the kernel for the auxiliary vector with `prctl`, and read the vDSO at the address in it. Valgrind unmaps the vDSO,
and removes its address only from the vector that the C library has.

**Fix.** The feature `use-libc-auxv` takes the vector from the C library. It has no cost outside Valgrind.

**Test.** `library_crashes_under_valgrind`.
