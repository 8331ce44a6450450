# The Fortran module refused valid arrays

**Found by** a model, in a test of [the descriptor fixes](fortran-descriptors.md).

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

**Second fix.** The test of the mapped memory still let the stack's contents and the address layout decide, and
fortran_15_refuses_reshaped_starts failed once by chance. Now `starts` and `counts` that are whole allocatable arrays select procedures of
their own, as values do, and those do not read `span`. The module compiles in 17 to 18 s at `-O2` with gfortran 15 and 16, and in 13 s with 12, which needs none.

No declaration of a dummy argument lets the callee tell the two kinds apart. These are the spans that gfortran 15.2 passes, with 48 on the stack,
for an assigned array `a` of 4-byte integers and a pointer `p` to a component of 8-byte structures. `type(*)` and `class(*)`, assumed rank and shape, and `target` make no difference to the first row.

| dummy argument | `a` | `a(3:)` | `p` | `p(3:)` | fault |
|---|---|---|---|---|---|
| plain | 48 | 48 | 8 | 8, wrong address | |
| `type(*), contiguous` | 48 | 48 | packed | packed | A function's pointer arrives unpacked with the span 4. An absent optional argument crashes. |
| `pointer, intent(in)` | 4 | 4 | 8 | 8, wrong address | It matches only targets, and `cells%number` loses its offset. |

So only the generic interface can, and only for whole arrays. One procedure for each combination of `start`, `count`, `stride` and `memory_start` was not
built: their attributes and two kinds would multiply about 1,000 procedures.

**Open.** Sections of `character(:)` arrays transfer other elements, as in 0.4.0 (fortran_deferred_length_section). A plausible
uninitialized `span` still causes the refusal of a section (fortran_15_small_span_refuses_section), and of a whole array as another index argument or as names.
Accepting those would transfer wrong elements of pointers. It never causes a wrong transfer. A dummy argument of a fixed type is no way out. With gfortran 15 and a pointer
`p` to the components 1 to 6, `integer :: s(:, :)` received `p(:, 2:)` as 2, 0, 3, 0, and with `contiguous` it received a function's pointer as 1, 0, 2, 0, 3, 0.

**Cost.** Up to two `msync` calls for an argument that was refused before.

**Tests.** fortran_fixed_length_texts_refused, fortran_15_refuses_reshaped_starts, fortran_15_small_span_refuses_starts, and `test_large_structures` and `test_assigned_extents` in
crates/ffi/tests/descriptors.f90.
