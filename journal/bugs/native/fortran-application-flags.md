# The Fortran module crashed with two compiler flags

**Found by** a model, in a test. Programs crashed if the module was compiled with `-fno-realloc-lhs` or `-fpack-derived`.

**Cause.** The module allocated arrays by assignment. Packing changes the structures that it shares with the C library.

**Fix.** It uses `allocate`, and does not compile with packed structures. As before, it does not compile with `-fno-automatic`,
whose static variables would not be thread-safe.

**Cost.** None.

**Test.** The case `fortran_application_flags`.
