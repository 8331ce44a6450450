# A NUL truncated a Fortran name

**Found** by a model, in a test. Two names that differed after a NUL became one variable.

**Cause.** Only values were checked.

**Fix.** The one function that terminates texts replaces an inner NUL by the byte 255, which the library refuses in every name.
A check at each call site could be forgotten. It costs one scan per name.

**Tests.** fortran_name_with_nul_truncated, and crates/ffi/tests/descriptors.f90.
