# The Fortran module refused valid arrays

**Found by** a model, as a tester of [the descriptor fixes](fortran-descriptors.md).

**Symptom.** Arrays of fixed-length texts were refused as components, dummy arguments and automatic arrays. With gfortran 15 and
`-no-pie`, `starts = reshape(...)` was refused in some steps.

**Cause.** The guard against sections of `character(:)` arrays refused all texts on the heap but whole allocatable arrays and
pointers. An uninitialized `span` often holds an address, which without PIE is small enough to be a structure's size.

**Fix.** The guard is removed. A `span` causes a refusal only if an array of such structures fits in the mapped memory around the
argument. A real pointer to a component always does.

**Rejected.** The guard cannot be narrowed. With gfortran 12 and 15, the descriptors of the wrong `texts(3:6)` and of the three
valid arrays differ only in their heap addresses. The guard stopped every wrapper around a put or get of allocated texts, and so
restarts that work in 0.4.0. The compiler's fault needs a rare construct, and affects the program's own procedures equally.

A limit of 4 MiB on `span` would transfer wrong elements of larger structures.

**Open.** Sections of `character(:)` arrays transfer other elements, as in 0.4.0 (fortran_deferred_length_section). A small
uninitialized `span` still causes a refusal (fortran_15_small_span_refuses_starts), and so can a low address for a short array in a
large heap. Accepting those would transfer wrong elements of pointers.

**Cost.** Up to two `msync` calls for an argument that was refused before.

**Tests.** fortran_fixed_length_texts_refused, fortran_15_refuses_reshaped_starts, and `test_large_structures` in
crates/ffi/tests/descriptors.f90.
