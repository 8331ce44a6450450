# Fortran calls transferred the wrong elements

**Found** by a model, as a tester. A put of an array from `a = reshape(...)` stored copies of its first element, `p(3:6)` of a
component pointer stored other elements, and `a(0:*)` stored nothing, all with status 0. Empty sections were refused, and with
gfortran 15 and 16 at `-O2` every program failed.

**Cause.** The module computed addresses from the descriptor's `span`, which such an assignment leaves uninitialized. For
`p(3:6)` the caller passes a wrong address unless the dummy argument is `contiguous`. At an assumed rank, `a(2:0)` and `a(*)`
have equal descriptors. The module also read descriptors through another type, so the optimizer removed their stores. Finally,
gfortran 15.2 with optimization rounds the size of `transfer(text, [0_int64])` down, which truncated names.

**Fix.**

- Values have one external procedure per rank, `contiguous` in its interface only: gfortran 12 and 15 pass an `associate` name
  unpacked, so the definition must read the strides. A whole assumed-size array no longer compiles.
- `memcpy` copies the descriptor, and an address is stride times element size. `transfer` gets explicit sizes.
- Two kinds of argument cannot be `contiguous`. The caller would copy the values of a get with `memory_start` back over other
  threads' elements, and gfortran 12 to 16 crash on packing an absent optional argument. There a `span` above the element size and
  below 2^40 is refused, since it may be a structure's size or stack garbage.

**Rejected.** Treating only a `span` of 0 as uninitialized leaves stack garbage. Refusing for all gets would stop restarts into
assigned arrays at random. `memory_start` therefore selects a procedure of its own, which takes a null address for an absent
optional argument of the caller.

**No fix** exists for `texts(3:6)` of a `character(:)` array (fortran_deferred_length_section). gfortran 12 to 16 pass a wrong
address to assumed-rank, assumed-shape, assumed-size, `contiguous`, `class(*)`, `type(*)` and `bind(c)` dummy arguments. The
descriptor equals that of a valid section, so no refusal is possible either.

**Cost.** The compiler copies pointers and assumed-shape arguments that are not `contiguous`. Assumed-rank arguments do not
compile as values. Whole component pointers are refused in the two kinds of argument above, and with gfortran 13 or later
assigned arrays can be. The module compiles in about 19 s at `-O2` on a loaded host; it took 5 s. The branches for other
compilers are untested.

**Tests.** crates/ffi/tests/descriptors.f90 and layouts.F90 with gfortran 12, 15 and 16. Cases: fortran_put_of_assigned_array,
fortran_started_get_of_assigned_array, fortran_pointer_section, fortran_assumed_size_from_zero,
fortran_empty_section_put_refused, fortran_empty_section_get_refused, fortran_module_fails_with_gfortran_15.
