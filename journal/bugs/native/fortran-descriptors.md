# Fortran calls transferred the wrong elements

**Found** by a model, in a test. A put of an array from `a = reshape(...)` stored copies of its first element, `p(3:6)` of a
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
- No other argument's address depends on `span`. One above the element size and below 2^40 is refused, since it may be a
  structure's size or stack garbage. So is the descriptor of a structure, which gfortran passes for `transpose(cells%salinity)`.
- Whole `character(:)` variables have procedures of their own. A refusal of their sections [was undone](fortran-valid-arrays-refused.md).

**Rejected.** The first fix declared all values `contiguous`. A second test showed that gfortran then passes `transpose(a) * 2`
untransposed before version 16, does not pack a function's pointer, and copies every assumed-shape argument, with `-Ofast` to the
stack. `transpose(cshift(a, 1))` arrives as a valid descriptor, so it cannot be corrected. With `target` or `bind(c)`, `p(3:6)`
has a wrong address. The second fix kept `contiguous` for gfortran 13 and later, which still overflowed the stack, and did not
pack `associate` names.

A whole component pointer as `start` or `shape` of a definition, and `p(:4)`, were right in 0.4.0 and are refused. Their
descriptors equal those of `p(2:5)`, whose address is wrong, with `class(*)` and `pointer` dummy arguments too. `contiguous`
crashes on an absent optional argument.

Treating only a `span` of 0 as uninitialized leaves stack garbage. Refusing for all gets would stop restarts into
assigned arrays at random. `memory_start` therefore selects a procedure of its own, which takes a null address for an absent
optional argument of the caller.

**Open.** A section of a `character(:)` array has a wrong address with every dummy argument, because the compiler multiplies
by [another length](fortran-deferred-length-section.md). With gfortran 16, so has a function's component pointer with a lower
bound of 0 as `names`. With 12, `p => a` can copy an uninitialized `span`, which a put of `p` uses if it is plausible.
Versions 13 and 14 are untested. All three faults also affect a program's own subroutine (fortran_faults_occur_without_module).
So does the copy of `cells%salinity`: 12 and 15.2 make it for plain, `target`, `volatile` and `type(*)` dummy arguments. For `class(*)`, 15.2 copies and 12 passes a wrong address.

**Cost.** With gfortran 13 and later, stack garbage can cause the refusal of a section of an assigned array, which 0.4.0 then
transferred wrongly.
Assumed-rank arguments do not compile as values, and the type of `checkpoint` is not checked in puts and gets.
docs/use/c-and-fortran.md lists the refusals. The module compiles in about 19 s at `-O2` on a loaded host; it took 5 s. The branches for other
compilers are untested.

**Tests.** crates/ffi/tests/descriptors.f90 and layouts.F90 with gfortran 12, 15 and 16. Cases: fortran_put_of_assigned_array,
fortran_started_get_of_assigned_array, fortran_pointer_section, fortran_assumed_size_from_zero,
fortran_empty_section_put_refused, fortran_empty_section_get_refused, fortran_module_fails_with_gfortran_15,
fortran_transposed_expression_not_transposed, fortran_function_pointer_wrong_elements, fortran_put_overflows_stack,
fortran_15_put_overflows_stack, fortran_15_pointer_alias_wrong_elements, fortran_transposed_component_wrong_elements,
fortran_deferred_length_section.
