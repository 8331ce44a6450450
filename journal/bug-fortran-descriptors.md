# Fortran calls transferred the wrong elements

**Found** by a model, as a tester. A put of an array from `a = reshape(...)` stored copies of its first element, `p(3:6)` of a
component pointer stored other elements, and `a(0:*)` stored nothing, all with status 0. Empty sections were refused, and with
gfortran 15 and 16 at `-O2` every program failed.

**Cause.** The module computed addresses from the descriptor's `span`, which such an assignment leaves uninitialized. For
`p(3:6)` the caller passes a wrong address unless the dummy argument is `contiguous`. At an assumed rank, `a(2:0)` and `a(*)`
have equal descriptors. The module also read descriptors through another type, so the optimizer removed their stores. Finally,
gfortran 15.2 with optimization rounds the size of `transfer(text, [0_int64])` down, which truncated names.

**Fix.**

- Values have one external procedure per rank, one for whole pointers, and one for whole allocatable arrays. Only that for
  pointers uses `span`. A whole assumed-size array no longer compiles. The standard calls this generic interface ambiguous;
  gfortran accepts it because `checkpoint` has an assumed type in some procedures and an assumed rank in the others.
- `memcpy` copies the descriptor. `transfer` gets explicit sizes.
- gfortran 12 initializes the `span` of a section, so `p(3:6)` is refused. Later versions copy an uninitialized one, so there the
  procedures of fixed rank are `contiguous`, except for inputs of rank 2 before version 16.
- Two kinds of argument cannot be `contiguous`. The caller would copy the values of a get with `memory_start` back over other
  threads' elements, and gfortran 12 to 16 crash on packing an absent optional argument. There a `span` above the element size and
  below 2^40 is refused, since it may be a structure's size or stack garbage.

**Rejected.** The first fix declared all values `contiguous`. A second tester showed that gfortran then passes `transpose(a) * 2`
untransposed before version 16, does not pack a function's pointer, and copies every assumed-shape argument, with `-Ofast` to the
stack. `transpose(cshift(a, 1))` arrives as a valid descriptor, so it cannot be corrected. With `target` or `bind(c)`, `p(3:6)`
has a wrong address.

Treating only a `span` of 0 as uninitialized leaves stack garbage. Refusing for all gets would stop restarts into
assigned arrays at random. `memory_start` therefore selects a procedure of its own, which takes a null address for an absent
optional argument of the caller.

**No fix** exists for `texts(3:6)` of a `character(:)` array (fortran_deferred_length_section). gfortran 12 to 16 pass a wrong
address to assumed-rank, assumed-shape, assumed-size, `contiguous`, `class(*)`, `type(*)` and `bind(c)` dummy arguments. The
descriptor equals that of a valid section, so no refusal is possible either.

**Open** with gfortran 13 and later, where `p(3:6)` and a section of an assigned array have equal descriptors, so that a refusal
would stop correct programs at random. Up to 15, an `associate` name of a component pointer, a put of its section of rank 2, and
such a pointer as `starts` select other elements (fortran_15_pointer_alias_wrong_elements). So can a function's component pointer
as `names`. Assumed-shape arguments are copied (fortran_15_put_overflows_stack). Versions 13 and 14 are untested.
With 12, `p => a` copies an uninitialized `span` if `a` was assigned without `target`, and a put or get of `p` then uses it.

**Cost.** Assumed-rank arguments do not compile as values, and the type of `checkpoint` is not checked in puts and gets.
docs/c-and-fortran.md lists the refusals. The module compiles in about 19 s at `-O2` on a loaded host; it took 5 s. The branches for other
compilers are untested.

**Tests.** crates/ffi/tests/descriptors.f90 and layouts.F90 with gfortran 12, 15 and 16. Cases: fortran_put_of_assigned_array,
fortran_started_get_of_assigned_array, fortran_pointer_section, fortran_assumed_size_from_zero,
fortran_empty_section_put_refused, fortran_empty_section_get_refused, fortran_module_fails_with_gfortran_15,
fortran_transposed_expression_not_transposed, fortran_function_pointer_wrong_elements, fortran_put_overflows_stack.
