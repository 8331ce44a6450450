# gfortran passes other elements for a section of a `character(:)` array (external)

**Found** by a model, in a test. A put of `texts(3:4)` succeeds and stores elements 1 and 2 with gfortran 12, or 2 and 3 with 15.2
at a length of 2. Dimension names are wrong in the same way.

**Cause.** The caller computes the section's address, before the module runs. Version 12 multiplies the index by the length that the
array had on entry to the scope, and 15.2 by one byte. A program without this module has these results at `-O0`, `-O2` and `-O3`:

| section of | 12 | 15.2 | 16.2 |
|---|---|---|---|
| a local allocatable array or pointer | wrong | wrong | right |
| a module variable | right | wrong | right |
| a component | wrong | wrong | wrong |
| an allocatable dummy argument | right | right | right |
| a local array, in parentheses | right | right | right |

**Tried.**

- Fourteen forms of the dummy argument, among them `contiguous`, `class(*)`, `type(*)`, `bind(c)` and an assumed size. Each compiler
  generates the same address for all. The descriptor has neither the section's first index nor the array's address, so the module
  cannot correct it. It is also that of a valid `character(*)` dummy argument.
- A specific procedure with an improbable constant length, which generic resolution selects only for an argument whose length is not
  constant. It also receives the valid `texts(1:2)` and each `character(*)` argument of a wrapper, so it cannot refuse them.
- A `character(:), pointer, intent(in)` dummy argument. It matches only a section of a target, so it misses both cases.
- A refusal of texts on the heap, which [was undone](fortran-valid-arrays-refused.md).

**Tests.** The cases `fortran_deferred_length_section` and `fortran_deferred_length_names` are expected to fail.
